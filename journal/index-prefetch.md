# Index reads off the event loop

## Problem

On real machines with 0.2.1, a scan of 3 million files whose index was not in memory raised the p99 of cached lookups from 4 ms
to 4.8 s. Each miss blocked the event loop for a disk read.

## Options

| Option | Verdict |
|---|---|
| Suspend inside every read | Not built. `read` and `apply` rely on seeing one state |
| Fetch every read set on a thread | Not built. Cached lookups would queue behind the misses |
| RocksDB's `kBlockCacheTier` as the test for a miss | Not built. The block cache is a sixth of `memory`, so most hits are in the page cache |
| `RWF_NOWAIT` | Not built. It may start the disk read, and nothing would bound the reads in flight |
| **`mincore` on a mapping of each table file** | It starts no I/O, and works on tmpfs |

The check builds a read set for each request. So it runs only for 5 minutes after a miss. A warm server pays one `mincore` call
for each miss of the block cache. Neither cost was measured.

A fetched value is discarded, since an entry may change the key meanwhile. The request reads it again from RocksDB's caches.

## Result

One set with 400,000 files and `memory = "32MiB"`, reads capped at 3,000 IOPS, and the table files evicted from the page cache every
0.3 s. 64 threads call `stat` on the files, and one looks up missing names elsewhere. Two alternating runs, load average 70 to 113:

| | Before | After |
|---|---|---|
| Lookups' p99 alone, ms | 2.8, 0.4 | 0.5, 1.7 |
| Lookups' p99 beside the scan, ms | 222, 96 | 1.1, 4.9 |
| Lookups a second beside the scan | 24, 58 | 6,549, 3,828 |
| The scan's files a second | 1,926, 1,850 | 1,840, 1,872 |
| Disk reads in the scan's 4 s | 9,260, 11,987 | 11,926, 12,203 |

That is 2.2 and 2.9 times the p99 without a scan, against a target of 2. The p99 without a scan itself varied sevenfold.

Followers still read on their event loops when they apply, so a mass removal of cold files delays their acknowledgements.
