# Streaming large files

## Problem

One stream through a mount to 12 servers wrote 449 MiB/s and read 766 MiB/s. Four library streams wrote 254 MiB/s.
Only leaders served reads, and a small commit beside a stream took 6 to 14 ms instead of 0.5 ms.

Figures are from 32-core AMD EPYC guests with one virtio disk. *Loaded* means a load average of 35 to 170 from other
jobs: rates there vary by a factor of two, and only CPU times and fault counts are steady. *Quiet* is an idle guest.

## Roofline

| Resource | Measured, loaded | Limit for a stream |
|---|---|---|
| Disk, 12 direct writers with `fdatasync`, 4 KiB pages | 991, 1,165 MiB/s at 1 MiB; 1,059 at 4 MiB | 330 to 390 MiB/s at three copies |
| The same from huge pages | 1,787, 2,580 MiB/s; 3,168 | 600 to 1,050 MiB/s |
| Disk, 12 direct readers | 1,437, 1,613 MiB/s; from huge pages 2,924, 4,374 | Not the limit |
| AES-128-GCM | 2.5 GB/s | 0.42 ms for each MiB at each end of a hop; a write has six ends |
| The mount's one thread | 1.3 to 1.5 ms for each MiB written, 0.8 to 1.0 read | About 700 MiB/s written, 1,100 read |

The disk takes 254 segments in a request and 256 requests in its queue. That 4 KiB pages exhaust its descriptors is
our explanation of the first two rows; we did not trace it.

## Changes, each by itself

Loaded, two alternating runs of 1 GiB with `dd` after a warm-up. Each row adds to the one above.

| | Servers, write: ms; faults for each MiB | Mount, read: ms; faults | Read, MiB/s |
|---|---|---|---|
| Before | 8.2, 8.9; 203, 301 | 0.94, 1.27; 13, 23 | 631, 521 |
| Direct I/O from huge pages | 8.0, 9.4; 212, 394 | 0.92, 1.35; 16, 28 | 733, 553 |
| Pooled buffers for payloads and FUSE writes | 7.8, 7.3; 9, 5 | 0.84, 0.87; 0, 0 | 784, 714 |
| Shared inode commits | 7.8, 6.9; 5, 5 | 0.99, 0.78; 0, 0 | 555, 924 |

Write rates in those runs were noise (80 to 350 MiB/s). In two earlier pairs, huge pages alone took them from 291 and
264 to 406 and 486 MiB/s; in one, shared inode commits took them from 429 to 563.

The first pool kept 32 free buffers and raised the system time of reads: the content cache releases 64 at once, and
zeroing new huge pages was 24% of the profile. It now keeps 72.

## Variants on a quiet machine

Three alternating runs: 2 GiB through one mount, four library streams of 256 MiB, and 1,000 publishes a second beside a
stream. Rates are MiB/s. The starting figures above came from another run, not from this alternation.

| Variant of 4fd93d6 | Mount write | Cold read | Library write | Publish p99 alone; beside, ms |
|---|---|---|---|---|
| As committed | 537, 544, 246 | 797, 992, 954 | 747, 691, 608 | 7.9, 6.5, 9.8; 42, 42, 56 |
| Without `MADV_HUGEPAGE` | 516, 518, 462 | 932, 946, 974 | 760, 757, 706 | 10.1, 6.6, 8.7; 42, 51, 57 |
| Narrow window of 1 MiB for 32 admissions; reads from leaders only | 566, 561, 514 | 894, 1,029, 1,084 | 796, 749, 729 | 6.6, 7.2, 9.0; 40, 43, 42 |
| ChaCha20-Poly1305 | 469, 477, 470 | 749, 746, 770 | 715, 734, 710 | |
| 48 pending runs | 546 (one run) | | | |

- Huge pages gain nothing measurable there. We suspect that a fresh guest's 4 KiB pages are physically contiguous anyway.
  They stay for the machine that has been running for a while.
- ChaCha20 wins `openssl speed` (3.7 against 2.5 GB/s) and loses end to end. The guest has no kernel TLS.
- A mount's write follows the cipher and not the window, so its one thread is the limit. The next section removes it.
- The narrower window does not bring p99 near twice its value alone, so it was not kept. All twelve logs share one disk
  queue here, and a small entry also waits for the encryption and the write of the MiB before it. We expected
  little from pacing, which was wrong: see [stream-latency.md](stream-latency.md).
- Reserving the rest of the chunk for an unaligned write changed nothing (mount CPU 1.74, 1.68 against 1.61, 1.69 ms).

## Threads for the content of large files

A mount's thread spent 1.5 ms on each MiB written and 1.7 ms on each MiB read (loaded). Calls with such content now run on up
to four other threads, each with its own event loop and transport, which leaves 0.8 and 0.4 ms: the copy to or from the
kernel. Handing single TLS records to a pool would have changed every connection; whole calls need only a queue each way.
A first chunk stays on the main thread, because it is usually a small file and each handover wakes a core.

Quiet, three runs of 1.5 GiB through one mount, in MiB/s. `fio` on that disk wrote 1,312, 1,791 and 2,045, and read 1,485,
1,998 and 2,590.

| | Write | Cold read |
|---|---|---|
| Before | 566, 495, 561 | 737, 873, 967 |
| 4 threads, 16 MiB of read-ahead | | 1,281, 1,219, 1,242 |
| 4 threads, 32 MiB (kept) | 632, 666, 673 | 1,290, 1,505, 1,557 |
| 2 threads, 32 MiB | | 1,247, 1,474, 1,572 |
| 8 threads, 32 MiB | | 1,373, 1,383, 1,594 |

A writer with 48 pending runs instead of 24 wrote 441 and 427 against 406 and 379 MiB/s (loaded, alternating). That doubles
each file's buffer and the time of a recall, for a write rate already near a third of the disk's, so it was not kept.

Two threads suffice for that disk. With the servers on tmpfs (loaded, one or two runs), four deliver more:

| Reads, MiB/s | Before | Threads | And shared read-ahead |
|---|---|---|---|
| Sequential, 1 MiB | 538, 1,328 | 1,239, 2,387 | 2,734, 2,871 |
| Sequential, 128 KiB | 901 | 1,420 | 1,503 |
| Random, 256 KiB | 169 | 157 | 163 |
| Random, 4 KiB | 16 | 15 | 19 |
| 16 sequential readers | 151 | 439 | 3,093 |
| Their chunk requests, for 768 chunks | 10,012 | 12,076 | 1,624 |

The last rows were a surprise: 16 windows of 16 MiB overflowed the content cache, so each chunk was evicted and fetched again
a dozen times. The readers now share one budget. The remaining duplicates came from fast readers evicting the chunks of slow
ones, so unread chunks got a cache of their own; a test checks that none is fetched twice. Dropping a chunk as soon as it is
read was rejected, since processes that read one file together would each fetch it.

Sequential reads of 4 KiB gave 88 MiB/s. Each is a FUSE round trip, which only the kernel's page cache would save.

## Reads from followers

A read index would make each follower ask the leader, wait until it has applied that index, and repeat the leader's
checks of slot ownership. Blobs are immutable and their keys are never reused, so the client instead asks the leader
for the chunk's blob ids and any member for the bytes. The number of round trips is the same, a follower never waits,
and Raft is unchanged.

Eight library readers on one set, loaded, three alternating runs: 439, 425, 336 MiB/s from the leader, and 787, 737,
798 from all members, which served 2,967, 3,029 and 3,100 reads. One stream over four sets gains nothing and loses
about a tenth to the second round trip (third row above).

A client first used a member only after a probe, and read first chunks from the leader. A file of one chunk that every
client reads once thus came from one server. Members are now trusted until they fail, and the leader answers with ids if
the first chunk has 256 KiB or more. From the servers' counters:

| Load on 12 servers | Reads of content |
|---|---|
| One stream of 600 MiB | 39 to 64 on each of the 12 |
| 60 new mounts read one file of 1 MiB | 19, 14 and 27 on its three members |
| The same with 128 KiB | All on the leader, in one round trip |
| One mount reads a file of 4 KiB, or of 1 MiB, 5,000 times | 3; the rest under its lease |

## Capped links

Counters show that every replica serves reads, but not that their bandwidth adds up. That was measured with default
settings on virtual machines: 2 cores for each server machine, and four client machines of 3 or 4 cores for each volume. Each
server machine was capped at 400 Mbit/s each way, where `iperf3` gives 47.5 MiB/s. Clients were not capped. Traffic goes
through tunnels that use the machines' cores, a round trip takes at least 2 ms, and processors differ by up to a factor of 2.

- **Streams:** `dd bs=1M` through a new mount reads one file of 2 GiB, which `cmp` then checks. Four readers start at the same
  moment, and their rate is 8 GiB over the slowest one's time. A write is 512 MiB with `conv=fsync`.
- **Small files:** connected library sessions, a quarter on each client machine, open and read one file once, at the same moment,
  and check every byte. The rate is all bytes over the time until the last read ends. Such a file is on one set, whatever the
  number of servers.

Three runs each, in MiB/s. The two versions ran on different machines of the same sizes, not alternately.

| Load | Machines, one server each | Leaders' links | All replicas' links | 0.2.0 | b390fd4 |
|---|--:|--:|--:|---|---|
| One stream reads | 3 | 48 | 142 | 124, 125, 121 | 131, 127, 127 |
| | 6 | 95 | 285 | 169, 165, 161 | 165, 182, 190 |
| The same without the cap, so the client machine is the limit | 6 | | | 210, 236, 224 | 141 (one run) |
| Four clients read that file | 3 | 48 | 142 | 73, 69, 74 | 138, 137, 137 |
| | 6 | 95 | 285 | 180, 185, 171 | 254, 259, 250 |
| 48 sessions read 1 MiB | 3 | 48 | 142 | 71, 79, 69 | 109, 89, 137 |
| | 6 | 48 | 142 | 94, 107, 107 | 117, 123, 107 |
| 512 sessions read 1 MiB | 3 | 48 | 142 | 33, 12, 16 | 82, 89, 63 |
| | 6 | 48 | 142 | 20, 15, 10 | 66, 91, 72 |
| 512 sessions read 256 KiB | 3 | 48 | 142 | 67, 39, 56 | 74, 73, 70 |
| 512 sessions read 128 KiB, which only the leader serves | 3 | 48 | 142 | 33, 30, 34 | |

In 0.2.0, one stream used every replica. Many readers did not, once the links were saturated, because content was sent more than
once. By the interfaces' counters:

- Each of four readers received 2,470 to 2,630 MiB for 2,048 on three servers. In about the first 75 s the leader sent 3,598 MiB, and its
  followers 1,365 and 1,783.
- For 512 reads of 1 MiB, a set sent 1,796 MiB, and 1,996 in another run. The median read took 9 s. Over plain TCP, the same 512
  transfers from three capped machines took a median of 2.6 s and at most 6.0 s (85 MiB/s), so the cap does not explain it.

The cause was the client's timeout for each attempt: it repeated calls that were only queued on the link. Since 402cdd4, the
timeout of a large call restarts while its connection transfers bytes. Each reader then received 2,053 MiB, and the median of the 512
reads was under 3 s. `scripts/scale.sh capped-links` shows the same on one machine, with `tc`:

| MiB/s | Limit | 0.2.0 | 402cdd4 |
|---|--:|--:|--:|
| 512 sessions read 1 MiB | 143 | 22.5 | 84 to 120 |
| The same with shared connections | 143 | 11.9 | 122 |
| 8 streams read | 143 | 50 | 132 |
| 16 streams write | 47.7 | 23.8; 933 MiB sent for 512 | 41; 516 MiB sent |

Writes to one saturated set are still repeated. Four mounts wrote 96 MiB each, with old and new mounts alternately on new servers:

| Machines | Limit | 0.2.0 | MiB sent by each | b390fd4 | MiB sent by each |
|---|--:|---|---|---|---|
| 3 | 24 | 17, 18, 13 | 175 to 289 | 20, 20, 18 | 135 to 211 |
| 6 | 48 | 43, 46, 48 | 100 to 115 | 45, 43, 45 | 102 to 124 |

Two guesses, neither traced: the leader refuses chunks beyond 64 MiB of pending proposals; or the chunks wait for replication, so
the client's connection is idle when the timeout expires.

A leader sends each written byte to both followers, so it accepts at most half its link's rate. With 0.2.0:

| One stream writes | Limit of the leaders' links | Limit if every link were used | Measured |
|---|--:|--:|---|
| 3 machines, one server each | 24 | 48 | 24, 24, 25 |
| 6 machines, one server each | 48 | 95 | 47, 43, 40 |
| 3 machines, three servers each; one leader on each | 71 | 48 | 41, 41, 41 |
| 6 machines, three servers each; one machine led three of the six sets | 48 | 95 | 44, 42, 41 |

With several servers on a machine, writes use every link only if the leaders are spread over the machines. Nothing spread
them: the election jitter chose the first ones, and a rolling restart left none on the last machine. After one (b390fd4), the three
machines led 1, 2 and 0 sets, and a stream of 256 MiB wrote 32, 33 and 33 MiB/s. The six led 2, 1, 0, 3, 0 and 0, and it wrote 43, 41 and 41.

Since 6aa4e28 the controller evens them out. On 7823967, each of the six machines led one set about 10 s after a rolling restart under
load, and a stream of 512 MiB wrote 67, 72 and 71 MiB/s: 75% of the limit. What limits the rest was not investigated.

## Rebuilding a replica that is more than half full

On three 1 GiB tmpfs volumes with 600 MiB of data, a follower that missed the retained log filled its disk, discarded
its old state and was rebuilt. But it reported the full disk to the leader, and 9 of 150 writes failed with `ENOSPC`.
A rebuilding member no longer reports it: 0 of 150.

## Tombstones

`storage_benchmark` removes keys faster than RocksDB compacts them, and its next scan takes up to 2 s for each million.
A set removes them far more slowly. While one loaded set created and removed a directory of one million files, the
longest scan took 22 ms of CPU and there was no election, so nothing was changed. That is a measurement and no bound:
an open checkpoint keeps tombstones from being compacted. A bound needs scans that can be suspended, also while applying.
