# Storage engine: log layout, payload placement and the cost of applying

All figures come from `storage_benchmark` or a small `pwrite` and `fdatasync` loop on a 32-core KVM guest with one
virtio disk and ext4 without a journal. Other jobs shared the machine (load average 8 to 65), so latencies and rates
are noisy. CPU times and bytes written are steadier, and the decisions rest mostly on them.

## How to write a segment

Commit latency is the latency of one write and one sync. Median of 1,024 writes of 8 KiB, in µs, three rounds:

| File | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| Append, buffered | 1,140 | 497 | 391 |
| Append, direct | 251 | 347 | 360 |
| `fallocate`, direct | 278 | 189 | 236 |
| Zero-filled, buffered | 214 | 137 | 162 |
| Zero-filled, direct | 191 | 113 | 119 |

Zero-filled and direct wins, because the sync has no extent to convert. In the engine, with one entry in flight and
alternating runs, p50 was 290, 364 and 708 µs with zero fill, and 398, 1,654 and 3,006 µs without. The price is bytes:
19 to 22 KB written for each entry against 8 to 12 KB. With 1 MiB payloads, zero-filling every segment wrote 1.42 to
1.48 MB for each entry against 1.05 MB and gained nothing (0.54, 0.67, 0.85 GB/s against 0.62, 0.64, 0.86).

Choice: zero-fill the next segment only while frames average 32 KiB or less. The threshold itself was not tuned.
Small frames now write the zeros themselves ([library-latency.md](library-latency.md)).
Recycling dead segments would avoid the second write, but was not built: payloads stay in their segments, so few die
whole at the rate at which new ones are needed.

A segment's size is a soft limit. If its successor is not ready, frames extend the file at the "append, direct" cost,
which is better than waiting for a creation and a directory sync.

## Small payloads: in the log or in RocksDB

100,000 entries of 4 KiB, 256 in flight, alternating runs. `--payloads-in-index` is the second design.

| | In the log | In RocksDB |
|---|---|---|
| Bytes written for each entry | 4,664, 4,649, 4,663 | 14,430, 14,543, 17,008 |
| CPU for each entry, µs | 16.9, 19.9, 17.7 | 40.2, 38.9, 44.5 |
| Entries/s | 38,910, 34,985, 27,902 | 15,575, 26,179, 37,651 |
| Commit p99, ms | 18, 23, 30 | 165, 55, 74 |
| Random read after a restart, µs | 505, 265, 169 | 59, 35, 21 |

The log wins on writes, and the gap grows with the data, since this run reached only the top levels of RocksDB. RocksDB
wins the first read: its tables were still in the page cache, while direct writes leave nothing there. But such a read
would block the event loop whenever it is really cold. Choice: the log, with a cache of recent payloads, and reads of
small blobs through the page cache. A cost that remains: with few entries in a frame, most of a segment is padding and
commands, so its payloads are copied once by compaction. That is deferred while the log is busy.

## CPU on the event loop

The target was a few µs for each entry. The first version (commit 2096a63) kept its write buffer in a B-tree of strings
and needed 28 µs (500,000 entries). The guess that the buffer would absorb most of the cost was wrong, because misses
go through it. The profile showed half of the applying in `rocksdb::DB::Get` for absent keys, mostly in partitioned
filters, table by table, and most of the rest in `memcmp` and `malloc` for the B-tree.

| Change | Event loop, µs | All threads, µs | Entries |
|---|---|---|---|
| B-tree buffer | 28.1, 28.7 | 49.6, 50.0 | 500,000 |
| The same with jemalloc preloaded | 22.3 | 41.4 | 500,000 |
| Hash table on an arena, ordered lazily, and one Bloom filter for the whole index | 8.4 | 32.3 | 500,000 |
| The same, 64-byte payloads | 8.6 | 33.0 | 1,000,000 |
| The same without the filter | 34.0 | 85.7 | 1,000,000 |

The filter is most of the gain. The hash table was not measured by itself at equal size. Unpartitioned RocksDB filters
were not tried: they either grow without bound or thrash the block cache. The filter is rebuilt in steps by the thread
that writes, so it needs no snapshot, no thread and no time at startup.

What remains off the loop is RocksDB's memtable and compaction. One concurrent run each, one million entries:

| Compaction | CPU, µs | Bytes written for each entry |
|---|---|---|
| Levelled, 256 MiB base level (default) | 33.0 | 1,519 |
| Levelled, base level as large as level 0 (chosen) | 31.1 | 1,326 |
| Universal | 30.8 | 1,321 |

Universal compaction was no better and needs more spare disk.

## Tombstones

After the removal of 500,000 keys, a scan of their range took 130 to 360 ms. Deletion-triggered compaction and a flush
when the load ends cut that to 1 or 2 ms after a few seconds, but not reliably: on the loaded machine it was still
200 ms after 3 s in two runs, and 450 to 800 ms after 5 s with a million keys. Queues that are scanned from their start
would pay that every time. The write buffer now remembers ranges that a slow scan found empty, and the second scan takes
1 to 3 µs. The first scan is still slow; moving it off the loop needs an asynchronous scan in `Store`.

## Telling a torn tail from damage

A frame is written only after the previous one is synced, so a valid header after an invalid frame proves damage. That
is the reason for keeping one frame in flight. The last frame has no such witness, so an idle log gets one empty frame.
Recording the synced position elsewhere would close the remaining window, at the price of a second write in each commit.

## A full disk and the real RocksDB

The simulated index takes no space, so the benchmark was also run on a 900 MiB tmpfs that another process filled four
times for 2 s. The first attempt (700 MiB) aborted: Debian builds RocksDB with assertions, and one in
`WritableFileWriter` failed after `ENOSPC`. With RocksDB's log file replaced by a logger that forwards to ours, three of
three runs finished with correct reads. Their longest commit took 13 to 20 s, since RocksDB polls for free space slowly.

## Checksums in the location

Block checksums are part of the blob's index value (128 bytes for each MiB), not a trailer after the data. A partial
read is then one disk read, a repair is verified against something that the damage cannot have touched, compaction
copies without hashing, and the replica digest needs no blob read.
