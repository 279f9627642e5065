# Figures of single components

These measurements are of the releases that they name, or of 0.3.0. They have not been repeated since, so the manual does not have them.

## Transport

`ninja -C build transport_benchmark && build/bin/transport_benchmark`: two processes and one connection over loopback, with
TLS and glibc's allocator, in closed loop. The machine is a 32-core AMD EPYC virtual machine that was running other work, with
OpenSSL 3.0. Ranges cover all of at least three runs. All rows but those of connection attempts are of release 0.1.0.

| Measurement | Result | Limit on this machine |
|---|---|---|
| Round trip, 128-byte body, median | 87 to 100 µs | 95 µs over plain blocking TCP |
| Calls a second, 256 in flight | 586,000 to 623,000, at 0.61 to 0.65 µs of server CPU each | |
| The same with a 4 KiB payload | 198,000 to 349,000 | 370,000 from AES-GCM and TCP bandwidth |
| 1 MiB payloads | 0.92 to 2.08 GB/s | 1.5 GB/s, likewise; it varies with the other work |
| 12,000 simultaneous connection attempts to one server, with tickets | All served in 3.2 to 3.4 s, at 0.45 to 0.48 ms of server CPU each | |
| The same with certificates | 6.7 to 8.4 s, at 1.1 to 1.3 ms | |
| An established connection during those handshakes | p99 under 0.5 ms, worst 68 ms | |
| Server memory for each idle connection | 20 KiB, without the kernel's | |

## Admission

**The target of 90% of the best rate is not met.** Each table has three runs on one set with `memory = "64MiB"`. Servers and clients
shared a 32-core virtual machine with other work, so rates vary widely.

1,500 files of 1 MiB on a disk, with `shoal bench create --threads 4 --file-size 1MiB --count 1500 --clients N --separate-connections`.
The three rows were run alternately, at a load average of 38 to 120.

| | Files a second | Share of the best run | Sends for each write | Elections | Peak memory of a server, MiB |
|---|---|---|---|---|---|
| 16 clients | 335, 201, 318 | | 1.00, 1.01, 1.00 | 0, and one handover | 62, 70, 64 |
| 1,500 clients | 261, 222, 248 | 78%, 66%, 74% | 1.00 | 0 | 154, 151, 153 |
| 1,500 clients, 0.2.1 | 56, 63, 49 | 17%, 19%, 15% | 10.9, 10.8, 10.8 | 2, 1, 1 | 1,389, 1,170, 1,164 |

`TMPDIR=/dev/shm scripts/scale.sh burst` needs about 40 GiB of memory. 12,000 clients with their own connections each write one
file of 667 KB, and then read it. The load average was 57 to 179. It was not run on a disk, or with 0.2.1.

| | Measured | Target |
|---|---|---|
| Files a second, with connection setup and the creates | 264, 308, 302 | |
| Share of the best rate with 16 or 64 clients | 49%, 61%, 53% | 90% |
| Sends for each write | 1.000 | 1 |
| Elections | 0 | 0 |
| Connections of the fullest server | 15,732, 15,753, 15,913 | |
| Peak resident memory of a server | 419, 421, 431 MiB | |
| Its socket buffers, sampled every few seconds | 24, 27, 28 MiB | |

## Storage engine

One engine of release 0.1.0 with default options and 64 MiB for the index, on a 32-core KVM guest with one virtio disk and
ext4. Other jobs ran at the same time (load average 35 to 65), so rates are lower bounds. Ranges cover three runs.
Each entry makes four reads, five writes and a removal. The benchmark does not overlap applying with syncing.

```sh
ninja -C build storage_benchmark
build/bin/storage_benchmark /var/tmp/new-directory --entries 100000 --window 256
```

| Payload, entries in flight | Rate | Latency, p50 | CPU for each entry: event loop, all threads |
|---|---|---|---|
| 4 KiB, 1 | 700 to 2,900/s | 0.29 to 0.71 ms | 57 to 69 µs, 159 to 203 µs |
| 4 KiB, 256 | 28,000 to 39,000/s | 4.2 to 7.1 ms | 5.8 to 6.3 µs, 17 to 20 µs |
| 1 MiB, 16 | 0.62 to 0.86 GB/s | 19 to 24 ms | 54 to 61 µs, 294 to 411 µs |

A restart after those runs, replay included, took 0.3 to 2.4 s, and 3.1 s after one million entries.

## Raft

In the simulator (`FailoverTest`, 200 seeds), the first write after the leader loses power is acknowledged after
368 ms at the median and 403 ms at worst. After a kill it takes 120 and 173 ms, or 257 and 402 ms in an idle group.

With real processes on an idle 32-core machine (12 servers, one disk, three runs):

| `scripts/scale.sh` | Result |
|---|---|
| `failover`: SIGKILL at 4,000 publishes a second | Longest publish 125 to 168 ms |
| `failover rate=0`: SIGKILL at peak load | 140 to 177 ms |
| `failover signal=TERM` (busy machine) | 31 to 39 ms; 18 to 41 ms without a stop (`signal=CONT`) |
| `slow-leader duration=7`: one of four leaders has a third of a core | One handover; from 8,700 to 10,900 publishes a second to 18,200 to 19,700 |

`raft_benchmark` runs three replicas with TLS on loopback and one real disk, with closed-loop proposers and a state
machine that does nothing. Release 0.1.0, on a 32-core virtual machine shared with other jobs, as ranges over three runs:

| Proposers | Entries/s | p50 | Leader loop CPU per entry | CPU per entry, all three |
|---|---|---|---|---|
| 1 | 710 to 1,440 | 0.45 to 0.66 ms | 87 to 120 µs | 418 to 585 µs |
| 16 | 12,900 to 20,700 | 0.49 to 0.80 ms | 7.3 to 9.5 µs | 31 to 43 µs |
| 512 | 143,000 to 161,000 | 2.5 to 3.1 ms | 1.7 to 2.1 µs | 4.7 to 6.3 µs |
| 128, with 4 KiB payloads | 20,400 to 28,500 | 3.6 to 5.6 ms | 12 to 14 µs | 37 to 45 µs |
| 32, with 1 MiB payloads | 236 to 290 | | | |
| 1, beside those 32 | 62 to 92 | 8.7 to 13.5 ms | | |

The machine's load average was about 60, so the rates are lower bounds. An idle group of three uses 2.3 to 3.0 ms of
CPU a second.

## Configuration store

`shoal cluster up DIR --servers N` of release 0.1.0, on one 32-core AMD EPYC machine that was shared with other work.

| | 400 servers | 1,000 servers |
|---|---|---|
| Size of the configuration | 62 KiB | 158 KiB |
| Idle CPU of the store | 0.05 cores | 0.13 cores |

## Accounting of clients

Ranges cover three runs on a 32-core virtual machine that was running other work.

| Measurement | Result | Source |
|---|---|---|
| A leader's accounting, with 12,000 clients | 45 to 204 ns for each request | `ninja -C build activity_benchmark && build/bin/activity_benchmark` |
| One leader's report for `top` | 1.4 to 4.0 ms, 215 KB | The same |
| Merging the reports of 133 sets | 0.17 to 0.35 s | The same |
| `shoal clients --json` | 0.21 to 0.29 s, 77 MiB | A local cluster of 24 servers with about 10,000 active clients |
| `shoal top --json` | 0.07 s, 36 MiB | The same |

## fsck

An idle volume of 2 million files on 12 servers took 8.1 to 11.3 s and 43 MiB in three runs of release 0.1.0, on a 32-core virtual
machine that other jobs kept at a load average of about 50.
