# Storage engine: specification

The rules and limits of release 0.4.0, case by case. [The manual](../../docs/storage.md) has the overview.

## Index reads

Requests read the index on the event loop. For 5 minutes after any read has missed the page cache, a server first checks each
request's [read set](../../docs/architecture.md#adding-an-operation). It fetches the uncached keys on its read threads, with the inodes and blob
locations that they name. It also fetches the range of a listing there. A request whose keys are cached does not wait.

## Failures

| Event | Behaviour |
|---|---|
| Last frame with a sector of the [fill](../../docs/storage.md#data-directory) | Dropped: it was never complete |
| Any other invalid last frame, or other data after the last valid one | Dropped, and reported as [possibly acknowledged](replication.md#uncertain-elections) |
| Invalid frame with a valid one after it | The log ends before it and `has_data_loss` is reported until the replica has caught up. No space is freed before the group has a leader |
| Blob fails its checksum or is unreadable | Fetched from the peers, verified block by block against the stored checksums, appended to a shared pack, and served. A read of a block that no replica has intact fails; damaged data is never returned |
| One read or write runs for 20 s | The member reports a hung disk. Without other writes, the superblock is rewritten every 10 s to find that out |
| An index read fails its checksum or gives `EIO` | The engine stops. The next start verifies the index, and keeps it if it is intact |
| At startup, the index is damaged, lacks a file or predates a pass that freed space, or it or the log is unreadable, in two attempts | The engine starts empty with `has_data_loss`. Until it is rebuilt, each start tries the old generation again. That is kept until the replica has caught up, or a rebuild needs its space |
| Failed log or superblock sync | The engine stops |
| One superblock copy damaged | Rewritten at startup. With both damaged, the engine does not start: empty the directory |
| Only the reserve is left | The set [accepts removals, truncations and renames, but no new data](space.md#a-full-set). Renames may use only a part of it |
| Under 3/8 of the reserve is free | Checkpoints are released, and only two segments of log are retained for lagging replicas |
| A log write would leave under 1/4 of the reserve, and fits once garbage is freed | It waits up to 2 s for that |
| Disk filled by another program | The ballast is released, and then the emergency ballast. Writes that still fail are repeated every 100 ms |

A background scrub reads every blob and every table of the index from the disk, at a limited rate. `scrub()` does the same at full speed.
A pass skips the blobs that a slot gets while the pass is reading it. Repaired blobs are appended to a pack, and to a new one if one of them was damaged in that pack.
The superblock holds the next key of the pass and the counts of repairs. It is saved every 10 s while they change, and at a planned
stop. The index is flushed first if it holds a repair, so a saved position never passes a repair that a crash could undo.

## Freeing space

Once a second, the engine looks at the segments that the log has left behind. It frees space only after an index flush
that no longer points to it, and after every read that started earlier has finished.

| Segment | Action |
|---|---|
| No live blob | Deleted |
| Gaps of 64 KiB or more | Holes are punched. Live blobs are not copied |
| More garbage than small blobs | The small blobs are copied to a pack. While the log is busy, this waits until garbage reaches 4 GiB or 1/64 of the free space |

While the log is being written, space is freed 2 MiB at a time with pauses, because a file system that is mounted with
`discard` stalls every sync during a large removal. The pauses end once the garbage reaches 1/8 of the free space. An idle engine frees space within seconds,
unless a lagging replica's log or a checkpoint keeps the segments.

The index has leveled compaction.
As much as the index holds is kept free for its compactions, and does not count as free space. Writes to the index wait while pending compactions exceed 1/16 of the disk.
If a compaction does not fit, as after an upgrade from 0.2, they do not wait, and the newest tables that fit are merged instead.

The *reserve* is 1 GiB, or 1/16 of a smaller disk. Below twice that much free space, passes are *urgent*: they follow each other without a pause, and take first the segments that
free the most for each copied byte. Small blobs count 1/16 more than their size, so all available space can be freed by copying at most 16 bytes
for each byte. Below 3/4 of the reserve, new data waits for these passes.

If another program has filled the disk, a write of the log or the index releases as much of the emergency ballast as it needs, and urgent passes refill it.
So does the creation of a file without which the server cannot start or continue.

## Limits

- The scrub does not read the superblock or the index's manifest. A start verifies them.
- Until a later frame exists, a disk that forgets a synced write of the last frame, or of one of its sectors, looks as if that write had been interrupted. An idle log gets an empty frame within 2 s.
- Submitting a small frame blocks the event loop if the file system does: while it is frozen, or its request queue is full.
- The kernel closes the sockets of a killed server only after it has released the AIO context, 60 to 100 ms later.
- Only requests are [prefetched](#index-reads). A key that is in no cache still blocks the event loop when a follower applies an entry,
  in a leader's background work, in a scan of a block map, and in the first miss after 5 minutes.
- The first scan of a range after a mass removal passes its tombstones on the event loop, at 0.4 to 2 µs each, unless
  RocksDB has compacted them. Later scans from the same start skip them. While one set removed a directory of one
  million files, its longest scan took 22 ms.
- Each start reads the whole index in the background, to build the filter for absent keys. Until then, a miss costs about 4 µs or more.
  Beyond one key for each byte of `key_filter_memory`, over 3% of the misses have that cost.
- An open checkpoint delays all freeing of space. If that keeps the disk full, it is released after 5 s without a read.
- Peak memory can exceed the two limits with bulk payloads: the benchmark reached 188 MiB with 128 MiB configured.
- If the index meets a full disk, it resumes only once 1/6 of its memory setting or 1/16 of the reserve is free on the disk, and checks every
  few seconds. Commits stall when the write buffer is full.
- A server's stored bytes, as `shoal status` shows them, leave out the index and so the blobs of up to 256 bytes.
- Until a data directory has begun its first scrub pass, each restart begins the pause before that pass again.
- The setting `capacity` counts segments, and not the index with its inline blobs.
- A restart replays up to 256 MiB of log. An entry counts as at least 4 KiB.
