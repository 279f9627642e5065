# Where the main job's time goes, and what the fixes of 0.5.0 cost

## Method

Commit `963af463` and release 0.4.0 (`9c76d03b`) ran alternately, three times each, on an otherwise idle virtual machine: 32 AMD EPYC cores, 128 GiB, one disk. Cells give medians.
No run reported an error or a wrong answer. The virtual CPUs together waited 2 to 13 s for the host in each run of 142 to 172 s.

`scripts/scale.sh time-profile` has the full counts, 400 servers that grow to 440 and 12,000 sessions. **It has one machine, not 12,400,** which was the largest size available.
So the sessions are not mounts, the volume has under 200,000 files, all servers share one disk, and a "machine" below is a process. Verification of the batch's files is left out; `fsck` follows.

## The table

| Phase, at `963af463` | Steady: 1,500 operations/s | Growth by 40 servers, with a killed leader | Batch: 120,000 operations in a closed loop |
|---|---|---|---|
| Time | 5 ms a request | 1.7 s | 26.4 s |
| Limit | 0.2 ms | Under 0.1 s | 0.9 s |
| Finished: half; 90%; last | | 145 moves: 1.2; 1.5; 1.7 s | 20 client processes: 26.4; 26.4; 26.4 s |
| Request: median; 99th percentile | 5; 11 ms | 9; 129 ms | 1,049; 7,449 ms |
| Cores in programs; in the kernel, which includes sending; idle | 5.0; 4.3; 21.4 | 9.6; 6.6; 13.2 | 19.9; 9.8; 1.7 |
| The servers' event loops: computing; waiting for a core; asleep | 7.2; 4.1; 389 | 11.6; 8.6; 419 | 22.8; 138; 278 |
| Sent, MiB/s | 26 | 74 | 149 |
| Disk: busy; flushes/s; MiB/s | 80%; 6,961; 140 | 90%; 3,982; 254 | 50%; 698; 161 |
| Why the last were last | Not traced | Not traced; the tail is 0.2 s, and the leader is killed meanwhile | No tail: all share the saturated cores |

The resource rows cover each whole phase, of which over 80% precedes the 90% mark. A sleeping loop waits for a request, a peer or the disk; the counters do not tell which.

The limits are estimates:

- **A request:** two synced commits of a publish, at the [110 µs of an idle `fdatasync`](main-job-profile.md).
- **Growth:** a tenth of about 35,000 small files, on three replicas, is about 50 MiB. The disk took 1.8 GB/s from one replicated stream. Starting 40 processes is part of the measured time, but not of the limit.
- **The batch:** an operation has 4.7 kB on average, so three replicas write 1.7 GB. About a million messages, at an assumed 10 µs each, would take 32 cores only 0.3 s.

## What stands in the way

The batch is 29 times above its limit, and the machine is busy, so each operation needs less work: it takes 6.5 ms of CPU, three quarters of it on the servers' event loops.
Under the steady load an operation takes 6.2 ms, which includes the idle cost of 400 servers, and 4.6 flushes and 95 KiB of disk writes. No function was profiled, and no speed work followed.

## What the fixes cost

| Figure | `963af463` | 0.4.0 |
|---|--:|--:|
| Main job on 12 servers and 8 default mounts, publishes/s | 3,414 (3,193 to 3,542) | 3,701 (3,576 to 3,751) |
| Its longest stall, ms | 252 (209 to 393) | 301 (189 to 333) |
| `dd bs=8k`, MB/s | 3.8 (3.7 to 3.8) | 92 (84 to 104) |
| The same with `write_behind` | 74 (70 to 76) | 79 (77 to 81) |
| `dd bs=1M` of 1 GiB, MB/s | 120 (111 to 124) | 557 (503 to 625) |
| The same with `write_behind` | 566 (532 to 604) | 605 (596 to 636) |
| The batch above, s | 26.4 (25.0 to 27.0) | 20.8 (15.3 to 21.9) |
| Disk writes under the steady load, MiB/s | 140 (138 to 141) | 127 (125 to 127) |

The first two rows are `scripts/compare.sh shoalfs groups=job seconds=20 drop_caches=0`. `dd` has `conv=fsync`, and writes random bytes to a cluster of 12 servers.
Writing through explains the default rows of `dd`. The slower batch is undiagnosed: it uses no mount and as many cores, so an operation in an overload costs more CPU.

## A failed attempt

A first run shared its machine with compilers and other clusters, at a load average near 300. Its median request took 1.3 s at the same steady rate, and a second load generator got no layout within 15 s. Its figures say nothing about the product.
