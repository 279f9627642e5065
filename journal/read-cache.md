# The read cache

## Problem

Handles use direct I/O, and a session kept at most 128 chunks, and nothing of random reads. So each pass over a reference fetched it again.

## Results

Seconds for files of 200 MiB, with 3 servers on one 32-core machine at a load average of 40 to 60. The systems alternated, and the reader checked a word of every 512 bytes, or each loaded word.

| | Before | Now | MooseFS | ext4 |
|---|---|---|---|---|
| Cold stream, calls of 1 MiB | 0.47, 0.16, 0.47 | 0.63, 0.33, 0.65 | 0.59, 0.30, 0.46 | 0.07, 0.08, 0.38 |
| The same again | 0.22, 0.15, 0.20 | 0.069, 0.058, 0.050 | 0.073, 0.053, 0.035 | 0.015, 0.011, 0.012 |
| Eight processes, calls of 8 KiB, cold | 3.3, 3.9, 3.0 | 4.1, 3.9, 3.6 | 1.3, 1.5, 1.1 | 0.20, 0.15, 0.18 |
| The same again | 3.2, 3.9, 3.3 | 3.4, 3.5, 3.0 | 0.08, 0.05, 0.06 | 0.04, 0.06, 0.04 |
| 20,000 random loads from a mapping, `MADV_RANDOM` | 7.2, 15.9, 15.0 | 2.2, 2.4, 1.3 | 5.9, 7.4, 4.8 | 2.4, 2.3, 1.7 |
| The same without that advice | 2.0, 2.6, 3.5 | 1.9, 1.4, 1.5 | 1.5, 1.9, 1.3 | 0.21, 0.22, 0.19 |

The cache and the loading of whole chunks after many misses were not measured separately.

## Choices

The alternatives were rejected on paper.

| Choice | Alternative |
|---|---|
| `MADV_FREE`, with a checksum of each copied block | Polling the memory pressure reacts too late for a job that allocates quickly, and detects no damage |
| Extents appended to huge pages, which are evicted whole | An allocation for each block fragments, and `MADV_FREE` on a part splits a huge page |
| S3-FIFO, where reuse is the second read of one block | Counting hits would take a scan in small calls for reuse. Without the ghost queue, no new working set could replace a protected one |

## Zeroing, read-ahead memory and random reads

A cold stream became slower with the cache. We expected the copy and the hash to be its cost, but 59% of the mount's samples were the kernel's zeroing of new pages, on the event loop.
A thread now touches up to four segments ahead. Finished loads were bounded by count, at 48 to 96 chunks, and the whole chunks of random reads stayed among them although the store had a copy.
Now only a stream's loads stay, within a part of `read_cache`. After many random misses, a miss loads four chunks at once, since one chunk at a time left the network idle.

6 servers, at a load average of over 100 on 32 cores, so the times only show a direction. The versions alternated.

| | Before | After |
|---|---|---|
| Cold stream of 1 GiB, MB/s | 406, 673, 1,000 | 639, 811, 865 |
| Its event loop's CPU time, s | 2.18, 1.19, 0.35 | 0.77, 0.45, 0.47 |
| Peak RSS with `read_cache=256MiB`, one run, MiB | 329 | 311 |
| Peak RSS with `read_cache=0`, one run, MiB | 73 | 56 |
| The program `seek` on 128 MiB, one run: seconds; peak RSS in MiB | 0.83; 249 | 0.48; 187 |
| The program `mmap`, one run: seconds; peak RSS in MiB | 2.3; 249 | 2.6; 202 |

Zeroing costs between 0.2 and over 1 s for each GiB on this virtual machine, probably depending on whether the host has already mapped the page. Where it is cheap, the thread gains nothing.
`mmap` gains nothing: its time is in 14,800 READs, of which all but about 200 are hits.

## Open

- **Calls of 8 KiB gain nothing.** Each is a kernel request on one thread, about 16 µs. At a load average of 117, 72% of the mount's samples were in the kernel, mostly in task switches and wakeups, and 13% in its own executable.
  Several threads are untried. MooseFS answers from the page cache, which is [not atomic](bug-torn-cached-read.md).

## Tests that read twice

The cache was reverted once, because three scenarios failed. They expected a second read of an unchanged file to reach a server, and one rule test no longer saw a late write.
A cache in the checking client weakens every scenario in that way, so the test bed's own client now has none. The workers and all other clients keep theirs.
