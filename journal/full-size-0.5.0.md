# Release 0.5.0 on 12,000 mounts

The starting point of the work on release 0.6.0. One run. Figures are measured unless marked C (computed) or S (read from source).

## Questions, written before the run

1. What rate is served with p99 under 1 s, and where is the knee?
2. What sets that limit?
3. How long do growth and a killed leader stall the job, at 70% of the knee?
4. Does an overload end after its burst?
5. What does it cost when all mounts read one file of 900 KiB, or of 64 MiB?

## Setup

400 servers on 133 machines with 4 cores, 40 added ones on 13, and 12,015 mounts on 89 machines with 8 cores. Job and resident jobs are those of `docs/scale.md`.
Settings are the defaults, so mounts write through. Leveling was paused. The machines are virtual, differ up to 3 times in speed, and lose up to 70% of their CPU time to their hosts.
Nine client machines collapsed (answer 4), so later phases have fewer mounts.

**Correctness.** 5.4 million publishes gave no wrong answer, and a sample of 426,880 files was verified. Only collapsed machines had errors (timeouts). `shoal fsck` and power loss were not run.

## Where the time goes

| Phase, mounts | Limit, s (C) | Half of the machines, s | 90% | Last | Tail | Request p50; p99 | Why the last were last |
|---|--:|--:|--:|--:|--:|---|---|
| Mount, 12,015 | 4.3 | 4.4 | 6.3 | 11.8 | 5.5 | | Slower machines |
| Batch of 1.44 million operations, 12,015 | 2.4 | Over 88 | | | | 112; 1,800 ms | Waiting for one leader: calls stalled up to 94 s |
| Batch of 623,000, 9,990 | 1.0 | 13.4 | 14.3 | 18.6 | 4.3 | 128; 1,510 ms | Slower machines: equal work at 60% of the median speed |
| Read 900 KiB, 9,990 | 0.5 | 1.6 | 1.7 | 2.1 | 0.4 | 0.56; 1.5 s | Single late mounts |
| Read 64 MiB, 9,990 | 35 | 6% of mounts by 30 s | | | | | Waiting for chunks: 79% stood at four offsets |

A batch has one caller on each mount, and its requests are publishes. The second ran on 438 servers, without resident jobs or the 15 slowest client machines: 28,800 publishes/s.
Limits: for mounting, today's CPU time over all cores. For batches, one round trip for each operation and two more for each change, at 1.38 million/s. For reads, the bytes at 18 GiB/s.
Today's CPU time of the second batch, spread over all client cores, is 7.9 s.

| Second batch up to the 90%, share of cores | Computing | Sending: tunnels | Kernel threads | Disk wait | Withheld | Idle |
|---|--:|--:|--:|--:|--:|--:|
| Clients | 41% | 11% | 3% | 0 | 5% | 39% |
| Servers | 21% | 19% | 9% | 3% | 7% | 41% |

Callers waited 334 ms for each publish with its share of other operations: **63% in 72 FUSE `lookup` and `getattr` requests, 27% in the three commits.**
Within that are 18 server requests with a mean network round trip of 6.3 ms, 30 ms in the clients' run queues, and about 5 ms of log syncs (C).

| The machines' own limits | Median machine | Worst |
|---|--:|--:|
| Idle round trip, ms | 2.3 | 6.2 |
| Synced write of 8 KiB, ms | 0.31 | 1.06 |
| Packets/s of one server machine, in plus out | 79,000 | 34,000 |
| All machines: empty requests/s to random servers | 1.38 million, with 2.8 packets each and p99 130 ms | |
| Tunnel CPU for a packet at that load; under the job, µs | 27 on clients, 42 on servers; 43 | |

So N requests for each publish, replication included, allow at most 1.38 million / N publishes/s here. 200,000 needs N ≤ 7 (C).

## 1. Rate: 8,000 with p99 under 1 s, and a knee at 11,400

11,340 mounts with warm connections, steps of 14 s. Latencies are of finished publishes. Busy is an event loop's time running or runnable.

| Operations/s offered | Share served | Publishes/s | p50; p99, ms | Longest stall, s | Median leader busy | Leaders over 90% |
|--:|--:|--:|---|--:|--:|--:|
| 11,900, later, on 10,800 mounts | 100% | 8,100 | 47; 558 | 2.6 | 39% | 0 |
| 12,500 | 99% | 8,400 | 61; 1,330 | 9 | 43% | 0 |
| 17,900 | 98% | 11,400 | 61; 1,390 | 6 | 51% | 0 |
| 23,300 | 95% | 13,100 | 76; 4,500 | 17 | 57% | 1 |
| 28,700 | 90% | 14,100 | 83; 12,600 | 30 | 62% | 1 |
| 35,800 | 82% | 15,800 | 128; 15,700 | 44 | 71% | 1 |
| 44,800 | 77% | 19,100 | 279; 21,200 | 57 | 77% | 6 |
| 55,600 | 55% | 16,000 | 636; 28,800 | 70 | 75% | 4 |

Without the machines that collapsed, rows 2 and 3 have a p99 of 825 and 1,120 ms. With cold connections, 9,100 publishes/s gave 6 s.

## 2. The limit is one leader's event loop

It ran on the ninth slowest server machine, and was also the busiest home for exact directory times. Three handovers came back within 42 s, since its followers were no faster. At the knee, all machines together were over half idle.
Once it is late, the mounts add to its load: 2,700 `ping` and 1,400 `renew_leases` a second, against 50 and 130 at another leader, and up to 500 new connections a second.
It reached its limit of 15,904 connections three times. Stalls on all machines grew while it was saturated, and ended when it was not. Single calls were not traced.

| At the knee, for each publish | |
|---|---|
| Server requests: 23.8, without Raft's | `proxy_read` 7.6, `get_directory_time` 2.9, `lookup` 2.1, `execute` 1.7, `renew_leases` 1.5, `get_attributes` 1.3, `heartbeat` 1.2, `write_inode` 1.0, `poll_directory_time` 1.0, `touch_directories` 0.7, `resolve` 0.7, `prepare` 0.6, others 1.5 |
| FUSE requests: 77 | `getattr` 37, `lookup` 32 |
| Client CPU, ms | Mounts 11.2, watchdogs 0.7, generators 1.5, tunnels 4.4 |
| Server CPU, ms | Leaders 4.9, followers 2.6, tunnels 7.9 |
| Packets, in plus out | 74 on clients, 152 on servers |
| Disk | 6.5 log syncs of 1.2 ms, and 111 KiB written |

- **A leader's loop uses 0.14 to 0.19 ms for each request,** Raft included. That allows 5,000 to 7,000 a second (C), not the 21,000 of the capacity model.
- Profiles are flat. Leader: kernel 29%, `send` 10%, TLS 8%, `LeaseProxy::serve_read` 8%, applying 8%. Mount: kernel 42%, `epoll_wait` 11%, FUSE replies 7%, new connections 8%.
- **`stat` of a removed directory polls every set,** if its thread had found that name in a busy wide directory: 80 of 80 calls on a local cluster (`mkdir` and `rmdir` on one mount, `stat` after each on another).
  The cause is the forgotten node in `may_be_stat_target` (S). Each pipeline task makes that call. Beside the late leader, `stat` took 730 ms and a create 120.
- Beyond the knee, watchdogs rose from 7 to 150 cores. 62% of their samples were in `AppendBlocker::find_descriptors`, which scans `/proc`. 15 mounts in each PID namespace magnify that.

## 3. Faults at 6,700 publishes/s, on 10,800 mounts

| | p50; p99, ms | Longest stall, s |
|---|---|--:|
| Three killed leaders, each replaced in 0.3 to 0.4 s | 41 to 45; 450 to 690 | 2.3 to 3.8; 2.6 without a fault |
| Growth by 40 servers, 62 s, 99% served | 49; 15,700 | **44** |

Growth began with 60,000 to 80,000 `release_read_lease` a second for 12 s. The same leader, 92% busy before, then stayed saturated for a minute. No other did.

## 4. The servers recover from an overload, but client machines may not

80,000 library sessions published 55,500 files/s for 15 s beside that load. The median leader was 88% busy, and the client machines 24% idle.
p99 was under 1 s again **18 s after the burst**. The longest stall was 26 s.

**Nine slow client machines collapsed** when their CPUs saturated. They served nothing, and opened 4,000 to 7,000 connections a second. The connect timeout is 1 s (S).
Two recovered after 44 and 170 s. Seven did not until they were killed, after up to 400 s. Each shares its CPUs between 135 mounts and its tunnel, so real hosts would reach this state later.

## 5. Shared files

900 KiB cost 2.9 `proxy_read` for each mount. 64 MiB had delivered 171 of 624 GiB to its readers after 30 s, with 449,000 new connections. 12 servers reached their connection limit.

## Mistakes

- The first ramp began with cold connections, and its stop rule was too strict. Its collapsed machines remained in the first batch. Both were repeated, which left 30 s for the large file.
- Collapsed machines were first blamed for the stalls of 94 s. Later stalls ended while such machines still ran.
- Publishes are up to 70% of the operations early in a run, not 56%, because slow callers need a minute for a pipeline task.
- The resident jobs did not start from the volume in answer 5: threads read the files.

## Repeating it

[The manual](../docs/scale.md#running-it) has the commands. The run used `--groups 9 --mounts-per-group 15`, and had 1,300 cores for 20 minutes:
one coordinator and 146 server hosts with 4 cores, and 89 client hosts with 8. The removal of collapsed hosts and `--label` were added afterwards.

- The coordinator's log shows `prepared`, `ramp-stopped`, `saved-batch`, `after-growth`, `saved-verify` and `saved-shared` as the phases end.
- The results had 75 MB.
- The hosts' limit of 20,000 descriptors allows 15,904 connections to a server. `perf` works there with `cpu-clock`.
- Seven of the nine collapsed client machines had lost 1 to 5.5 of their 8 cores to their hosts.
