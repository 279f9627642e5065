# Writing each chunk once

## Problem

A write beyond the first chunk reaches its chunks before it reaches the inode. If the data epoch changed in between (a
truncation, an append or a write lease), the inode refused it and the client wrote everything again. The first attempt
was already visible, so readers could see:

| Anomaly | How we knew |
|---|---|
| A write torn inside one chunk, by another client's earlier buffered write | Seeds 54944 and 99908 of 12f5c96. A stricter model also finds a case in 57315 |
| A write, then another client's, then the first again | The model and the guarantees had been widened to allow it |
| A buffered write that appears after its `fsync` failed and others had read the chunk | Likewise |

No confirmed data was lost, but no local file system applies a write twice, so we counted these as wrong answers.

## Options

Only the last was built; the others were rejected on paper.

| Option | Verdict |
|---|---|
| Chunk writes stay invisible until the inode commits them | Atomic across chunks, but every chunk needs a second commit or a lookup, also when streaming |
| A truncation waits until every chunk is fenced | It, and every `stat`, would wait for all sets that hold a chunk |
| A fence raises the size over the writes that have arrived | A stalled write of several chunks would show zeros, and a dead client's write would surface at the next append |
| **Writes register in the inode; a fence discards only invisible bytes; readers apply a pending fence** | Chosen |

The journal had said that readers that fence make a read a commit. That is true only for the 2 s after a fence, for the
chunks that had a write open, and once for each. Nothing else waits. The chunk's leader fetches the fence from the inode
itself, since a read-only client must not be able to invent one.

A write lease is no longer granted while a write is open, and cached content is not used then. That also removed the
model's allowance for a read-ahead that misses an unreturned write.

## Cost

12 servers on one machine that was busy with other work, old and new alternately, 2 s each.

| | Before | After |
|---|---|---|
| `stream-write`, MB/s | 590, 592 | 711, 646 |
| Four mounts writing 4 KiB blocks to one large file, writes/s | 1,024, 1,075, 982 | 653, 850 |

Streaming sends the same requests as before, so we take its difference for noise. Writers that share a file make three
commits instead of two. Keeping a registration open for the next write would avoid that, but that write could begin after
a truncation had returned and still be ordered before it, which is the old bug.

## What went wrong

The first version discarded from the old size exactly. A write that crossed the end of the file and raced with a truncation
then lost its head and kept its tail, which was worse than before: the final content had no serial order. A truncation now
treats the open writes to the last chunk as wholly before it.

## What remains

- Beyond the first chunk, the part of a write below the end of the file is visible before the new size. If an append or a
  timeout fences it then, the rest follows as a second step. Hiding the head needs the first option.
- A write that crosses a chunk boundary is ordered against a concurrent truncation chunk by chunk. Before, its repetition
  left a serial result for the whole write.
- Over 256 reserved intervals are joined, and punching a hole sends one request for each MiB of a joined gap.

## Space

Chunks outlived their file if a delayed write or trim arrived after the removal and the leader changed within 10 s. A
leader now sweeps its chunks once a term, from a random slot. `chunk-after-removal` leaks without that.

A truncation wrote an empty record for each reserved chunk, to refuse delayed writes: up to a billion for a sparse file.
Beyond 65,536 chunks it now visits each slot instead, trims the chunks that exist, and writes one record with the epoch of
the whole slot. `huge-sparse-file` truncates and removes a file of 1 PiB with 300 bytes in 0.9 s of CPU for the whole cluster.
