# shoal find and snapshot diff

## Problem

A search through a mount makes one call for each file, and an incremental backup had to examine every file that way. The goals: 1 million files a second on 12 servers,
a purge that removes no file in use, and a list of changes from which a backup can be built.

## Decisions

| Question | Choice | Rejected on paper |
|---|---|---|
| Where the filter runs | In the batch that reads attributes, for the live tree and for snapshots | In the listing requests. That saves a request for each directory, but live listings have three paths, with leases, a page cache and pins, and an inode on another set needs the batch anyway |
| Names | The client tests them, before the batch | A pattern on the leaders, whose cost a client would then control |
| The batch's reply | The matches and the ids of the rejected inodes. The client looks any other up by name | Only the matches: every reason to omit an inode would then shorten the result silently |
| A safe removal | The transaction prepares the drop of the link, which locks the inode and returns its attributes. The client tests them, and commits | A `checked_changed_at` field in the logged step. A read changes no version, so the access time would need a second field |
| Hard links in a purge | A lower link count with the same size and modification time counts as unchanged | The version alone, which the removal of the first link raises |
| The diff | Both listings of each path are compared by name. A leader drops the files whose record is older than the first snapshot | Comparing entries on the leaders. It needs this path too, for renamed and widened directories |
| Access times in the diff | The client compares the attributes of both snapshots without them | The record's epoch alone. A read writes the record, so each file that was read would be copied |
| Output | A thread writes it | `printf` on the event loop. A reader that pauses would let the listings' pins expire |
| An interrupted backup | The next run compares checksums | Applying the list again. A removed path could then lead through a symbolic link that has replaced its directory |

## Measurements

12 servers, so 4 leaders, with default settings. The 32-core machine had a load average of 150 to 200 from other work, so the rates are lower bounds and the CPU times are the better guide.
Files are empty, except for the 1% that match. Thousands of files a second, in three alternating runs, with the start of the process and before the scan below:

| Tree | `du` | `find`, 1% match | All match | By name only | In a snapshot, 1% |
|---|--:|--:|--:|--:|--:|
| 200,000 files, 100 a directory | 132 to 150 | 140 to 150 | 117 to 146 | 338 to 515 | 143 to 165 |
| 200,000 files in one directory | 83 to 105 | 183 to 209 | 172 to 183 | 401 to 461 | 219 to 261 |
| 30,000 files, 10 a directory | 49 to 58 | 43 to 54 | 41 to 65 | 79 to 82 | 42 to 47 |

**A wrong guess:** that the client was the limit, so that the filter would gain most. The command needs 0.8 to 1.5 µs a file in the first two trees, and the filter saves at most 0.8 µs of that.
The servers needed about 6.5 µs, of which RocksDB's point reads of inodes took 56%.

**Scans of inodes.** The files of a narrow directory have neighbouring ids in one slot. A batch now reads 8 or more inodes of one slot with a scan, which gives up if other inodes
outnumber them 4 to 1. `shoal du` gains too. One measurement of three searches for each version:

| Tree | Servers' CPU for a file, point reads | With the scan | Files a second |
|---|--:|--:|--:|
| 100 files a directory | 6.8 µs | 3.0 µs | 193,000, then 242,000 |
| One directory | 5.8 µs | 5.8 µs | 191,000, then 183,000 |

## Point reads on other threads

The files of a wide directory are scattered over all slots, so no scan helps them. With 500,000 files in 500 directories that 1,024 clients had filled, RocksDB's point reads took 63% of
the leaders' CPU time, all on their one event loop. A batch now has up to 4 read threads fetch those records first (`preload_values`). The request then runs as before, with all its checks
and the records' checksums. A preloaded record is used only below the write layers, and is dropped when a layer leaves them.

Three alternating runs at a load average of 120 to 180. CPU times are in µs a file:

| | No match, before | After | All match, before | After |
|---|--:|--:|--:|--:|
| Servers' event loops | 9.1 to 10.1 | 3.6 to 4.3 | 9.3 to 10.6 | 4.0 to 4.2 |
| Servers, all threads | 9.2 to 10.2 | 10.8 to 11.3 | 9.2 to 10.9 | 10.7 to 11.0 |
| Command | 1.0 to 1.1 | 1.0 to 1.1 | 2.1 to 2.4 | 1.8 |
| Thousands of files a second | 215 to 258 | 272 to 336 | 156 to 251 | 270 to 314 |

Each run followed a restart. On new clusters the event loops needed 2.5 to 2.9 µs. The command gains only from its own changes: it no longer decodes plain ASCII paths, formats them or moves attributes.

| Earlier attempt | Event loops, µs | Why it failed |
|---|--:|---|
| No preload while the leader prefetches | 5.5 to 7.7 | One page cache miss starts 5 minutes of prefetching, which reads each cached record on the event loop, and often twice |
| Preloading into the read cache | 4.2 to 4.5, where the final version had 2.6 to 3.2 | Keys collide in its direct-mapped table, and each repeated read contends with the threads for the block cache's lock |

A later check ran searches of 12,000 files in two wide directories, beside `chown` and publishes, during kills, stops, a pause, two erased disks, growth and a drain.
In its second run, 31 searches equalled the expected set, while 689 more ran concurrently. `--delete` removed 2,351 files, and none of 1,369 whose owner a racing `chown` had changed first.
The first run reported wrong removals, because its checker trusted a successful `chown`. That call can resolve its path before the unlink and change the unlinked inode, so the second run also required a successful `stat` after it.
Thread safety was checked by reading the code, without a sanitizer.

## Roofline

**1 million files a second was not measured on this loaded machine.** Extrapolated from the CPU times, with wide directories, the event loops of 4 leaders allow 1.0 to 1.6 million, where they allowed 420,000,
and their 16 threads over 2 million. The command's one event loop allows 950,000 without matches and 600,000 if all match, so it is now the limit. Its profile is flat: allocation takes 20%,
and the slot sets of requests about 15%. A walk on several event loops would lift that, and was not built. A snapshot's batch still makes its point reads on the event loop.
