# The main job on 12,000 real mounts

## The question

One machine runs a few hundred mounts, and 20 machines had run 1,000. The costs that grow with the product of mounts and servers were only computed:
4.8 million connections, 90 clients for each proxy, and one poll of 133 sets for each `stat` of a busy directory. Only many machines can answer these:

1. Are 50,000 publishes a second served through 12,000 mounts, and at what latency and CPU time?
2. How long do growth, a killed leader, a power loss and a partition stall the job when each leader has 12,000 clients, 1% of them paused?
3. What happens when all mounts start together on one Python environment and one reference file, and when everything restarts at once?

A few machines check the scripts first, and 3,000 mounts look for the first bottleneck at a quarter of the cost.

[The first run's tables](#the-first-runs-tables) have the method and the figures, and [a second run](#the-second-run-the-questions) followed. The answers are no, up to 8 s, and an overload. The restart took 4.6 s, and no answer was wrong.
Each figure is from one run, on machines whose speeds differ by a factor of two or more.

## Many mounts on one machine

A mount scans `/proc` for working directories, so 73 mounts in one PID namespace would each scan 2,500 threads. A group of 12 with its own `/proc` has about 400, as a small host does.
The gain of that was not measured. Each mount still took a loop device. With its resident job it used about 50 MiB, and an idle one with 20 open files used 3.6 ms of CPU a second.
The mounts of a machine share its tunnel, but no connection.

### The watchdog's threads

A rehearsal with 198 mounts on a busy machine exhausted the process ids: watchdogs had 270 to 490 threads each. Stopping three mounts, or their servers, while Python started gave 66 to 76.
They waited for the locked pages of one READ of 128 KiB. The bisection listed the unanswered READs only after 32 blocked calls, and dropped that list when the watch was renewed.
It now lists them at its first blocked call, and keeps the list for its own expiry. The same reproduction has 20 threads, of which 14 always exist.
The hundreds were not reproduced. Repeated expiries beside one unanswered READ would explain them.

Ending the bisection at a renewal was rejected on paper: a renewal is published before the mount has removed its outdated pages.

## 3,026 mounts

400 servers on 40 machines, 89 mounts on each of 34, with 20 held files and the reference file on each. All 12,400 offered publishes a second were served.
The median machine had a p99 of 256 ms when steady and 1,292 ms during growth, with stalls of 0.4 and 2.1 s. Two slow client machines never caught up, so the joint p99 was 10 s.
A mount used 8.5 ms of CPU for each publish. On one machine it made 59 context switches for each operation, presumably for the components of the deep paths.
1,418,199 files were verified after a power loss of every machine. One machine's check ran beyond its time limit, and is not counted.

### Every `rmdir` called every set

`relay_move` was 41,200 of 281,000 requests a second: 310 removals times 133 sets. A task lasts about 10 s at this rate, and a directory that is polled after a pause of 2 s becomes shared.
Closed loops on one machine finish a task sooner, and had hidden that. The owner now remembers which proxies have read a directory, and calls every set only if it was shared before that record began.
With 12,045 mounts, 323 removals a second caused 1,124 relay requests.

## 12,045 mounts

| Attempt | Resident jobs | Outcome |
|---|---|---|
| 1 | Python from the volume, the reference file, 20 held files | Not ready after 100 s. Only 50,000 requests a second ran in the first 40 s, and most machines were idle. The tunnels of three server machines used 0.75 to 0.92 cores, and 12 servers refused clients at 15,904 connections |
| 2 | The host's Python, the reference file, 20 held files | One set got up to 30,300 requests a second, against a median of 1,090. The load generators had not started after a minute |
| 3 | New mounts, no reference file, 20 held files | The same without a fixed hot set. Up to 108 servers were reported slow. The rate of creates had doubled 20 s after the jobs were ended, but further generators had started too |
| 4 | 4 held files, a third of the directory changes, a quarter of the load | Served. This is the run with the faults |

Attempts 3 and 4 differ in several things, so the share of the open files is not isolated.

### Overload sustains itself

A burst saturates the tunnel of a slow server machine first. One that was inspected had half of its CPU time withheld, handled 76,000 packets a second inbound, and retransmitted 4% of its segments.
Every mount uses every set, so all 12,000 then react to that machine, and each reaction is more traffic:

| Requests a second | Steady | Overloaded | Cause, from the source |
|---|--:|--:|---|
| `renew_leases` | 18,000 | 60,000 to 122,000 | A mount renews directly when a set misses a relay request for 0.1 s, and at all its sets when its proxy is 0.3 s late |
| `ping` | 1,400 | 25,000 to 56,000 | Each mount probes a silent leader and its followers |
| `release_read_lease` | 30,000 | Up to 680,000, during the final check | One acknowledgement for each recalled key and client. A handover, a move or a late proxy recalls all keys of an owner |
| Reads at the owner | | Not separable | A mount asks the owner when its proxy is silent for 0.25 s |

The slow leader then hands over, which moves 12,000 clients and their recalls to the next machine. These fallbacks shorten a real failover, and none has a limit across the mounts.
Real network cards would raise the threshold, but would not remove the feedback. [Four remedies](overload-feedback.md) followed this run. In the order of the expected gain:

1. Let the proxy probe a silent set for its 90 mounts, and let a mount renew directly only if the proxy says that the set answers.
2. Serve the chunks of a popular large file through the proxies.
3. Recall all keys of an owner with one message for each client.
4. Move leadership back to a returned machine gradually. The stalls after a return were 1.7 and 2.9 times those during the absence. Handshakes, handovers and the resumed mounts were not told apart.

Longer timeouts were rejected on paper: a watch has 0.95 s left when its heartbeat is sent, and its expiry costs a new request for each file.

Growth stalled for 8.2 s here, 2.1 s on the median machine of 3,026 mounts, and 1.0 s with 24 mounts on one machine. Acknowledgements of recalls rose 2.4 times, but the cause is not found.

### Steady requests

Of 308,000 a second for 12,200 publishes: 75,000 `proxy_read`, 39,000 `get_directory_time` for 200 directory changes, 30,000 `release_read_lease`, 28,000 `lookup`, 22,000 `execute`,
19,000 `get_attributes`, 18,000 `renew_leases`, and 12,000 each of `append`, `heartbeat` and `poll_directory_time`.
A mount runs 1.85 operations a second here, so its leases of 0.58 s have usually expired before the next one.

## What 200,000 a second would need (an extrapolation)

From the closed loop, which used 18 requests, 7.7 ms in the mounts and 3.3 ms in the servers for each publish:

| Quantity | At 200,000 | Consequence |
|---|---|---|
| Client hosts | 1,540 cores in the mounts | 0.13 cores each, which is no limit |
| Requests | 3.6 million a second: 24,800 for each of 146 leaders | One event loop serves about 21,000 reads. It needs 1,000 servers, with 10,900 each, or half the requests |
| Server CPU | 660 cores, about 60% of it in leaders | 2.7 cores for each of 146 leaders, or 1.2 for each of 333 |
| Network | Six times the requests of this run's peak | Real network cards |
| Descriptors | Up to three connections from each mount | A limit above 40,000 |

The feedback above must be removed first, since a run at that rate has no slack for it.

## Mistakes in the experiments

- `timeout` ended the resident jobs of attempt 1 with the script that waited for them, so the time of that start is unknown.
- A load generator looks up 4,500 directories in a closed loop before it starts, hundreds of them wide. That is itself a burst, and it delayed the generators of attempt 3 by up to 86 s.
  The offered load of 50,000 a second therefore never began from a calm cluster.
- Four paused mounts were still preparing when they were paused. Their generators ran until the power loss, so their machines' results of that run were not merged. Those machines' other files were verified.
- A stopped child makes `nsenter` stop itself, which raced with the resumption on three machines of the smaller run.
- 3,026 mounts showed none of the overload, although each server machine had ten servers. The number of clients that react to one server matters, not the requests for each core.

## The first run's tables

Commit `f4218c64`, with default settings, one run. 254 virtual machines with 8 cores share physical hosts, which withheld 13% to 15% of their CPU time, and half of it on some.
Traffic passes through user-space tunnels with a round trip of 2 ms or more. A slow machine's tunnel dropped packets at about 70,000 a second each way. A process may have 20,000 descriptors.

| Part | Setup |
|---|---|
| Servers | 400 on 80 machines. 40 more on 8 machines are added |
| Mounts | 12,045, 73 on each of 165 machines. Each group of 12 has its own PID namespace and one load generator. One mount of each machine is paused during the faults, and is left out of rates and latencies |
| Load | [`shoal bench mixed`](../docs/benchmarking.md#workloads) in 300 shared projects with skewed use, 5 to 10 directories deep, with streamed files of 4 MiB. 56% of its operations are publishes of 4 KiB |
| Resident job | On each mount, a Python process holds 4 files open. About once a minute it resolves a project's path, changes to that directory, and reads one of the files |

### Growth and faults

The open loop offers 12,300 publishes a second. The phases follow each other without a pause. The table covers 161 of the 165 machines, which offer 12,000.

| Phase | Seconds | Publishes a second | p50, ms | p99 | p99.9 | Longest stall, s | The same on the median machine |
|---|--:|--:|--:|--:|--:|--:|--:|
| Steady, with 165 mounts paused | 11 | 11,900 | 85 | 554 | 1,174 | 2.3 | 0.8 |
| A leader is killed, and restarts after 4 s | 8 | 11,900 | 81 | 839 | 1,544 | 1.8 | 1.0 |
| Growth to 440 servers, until balanced | 31 | 11,800 | 110 | 2,986 | 6,442 | 8.2 | 5.8 |
| A machine loses power 4 s before the growth ends, and restarts after 5 s | 12 | 11,900 | 108 | 4,060 | 6,174 | 6.4 | 5.0 |
| Another is partitioned for 7 s, and the paused mounts resume | 19 | 12,000 | 95 | 3,389 | 5,838 | 7.3 | 5.5 |

In the last two phases the longest stalls follow the machine's return. While it was absent they reached 3.7 and 2.5 s.

### Higher loads

| Load | Publishes served a second | p50, ms | p99 | Longest stall, s |
|---|--:|--:|--:|--:|
| About 25,000 offered, 440 servers, 25 s | 17,700, falling from 24,400 to 10,800 | Overloaded | | 16 |
| Up to 50,000 offered while the generators started, 400 servers, no resident jobs, 40 s | 22,800 | Overloaded | | 57 |
| Closed loop with one caller on each mount, 440 servers, no resident jobs, a leader killed, 12 s | 34,300 | 105 | 4,127 | 12 |

A few server machines limited these runs. The machines as a whole were half idle.

| For each publish, with its share of the other operations | Steady open loop | Closed loop |
|---|--:|--:|
| Server requests, without Raft's | 25 | 18 |
| CPU time of the mounts; of the client machines, ms | 12.5; 24 | 7.7; 13 |
| CPU time of the servers; of their machines, ms | 6.2; 16 | 3.3; 7.6 |
| Requests of the busiest set over the median | 1.4 | 1.7 |

### Starting together

| All mounts at once | Result |
|---|---|
| Mount | The last returns after 4.2 s |
| Mount while all servers start too, after a power loss of every machine | The volume is healthy after 2.9 s, and the last mount returns after 4.6 s |
| Start Python from the volume, read one file of 900 KiB, and create and hold 20 files | 5,309 were ready after 100 s. With 3,026 mounts all were ready after 49 s |
| The same with the host's Python | 10,735 were ready after 100 s, and half of those after 12 s |
| The same without the large file, with 4 held files, on mounts that have their connections | All were ready after 13 s |

Stagger such starts, and keep interpreters on the hosts: a file of over 1 MiB comes to every mount from the sets that store it.

### Correctness

No call gave an error or a wrong answer. After the power loss of every machine, new mounts verified all 3,146,391 recorded files, and `shoal fsck` found 3.8 million files clean.
The files of the resident jobs and of load generators that were killed have no record.

## The second run: the questions

The first run preceded the [four remedies](overload-feedback.md) and other changes of this release. The simulator has 160 clients and no cost for a handshake,
and 3,026 mounts showed neither the overload nor the long stalls. Only the full counts can answer these:

1. Is every answer right, and every acknowledged file verified, through growth, a killed leader, a machine's power loss, a partition and 1% paused mounts?
2. Does a burst of overload now end by itself?
3. What causes the stalls of up to 8 s in growth and after a machine's return? The best candidate is a burst of TLS handshakes, so each server's connections, CPU time and accept queue are sampled every second.
4. What is the peak, and how long does a restart of everything take?

The cluster keeps the counts, and has 39% of the first run's cores. The first run's limit was each server machine's tunnel, so the server machines stay as many and become smaller.

## The second run: the answers

[docs/scale.md](../docs/scale.md) has the setup and the tables. Times below are seconds since the load's start.

| Question | Answer |
|---|---|
| 1 | No wrong answer, and no error during the faults. Every file that was checked was right, but time ended before the last checks |
| 2 | No. It still lasted 65 s after the burst. The client machines' CPUs were saturated, so this does not measure the remedies |
| 3 | Mostly recalls after slot moves, at leaders that have just taken over. Handshakes add to that in growth, and explain nothing after a machine's return |
| 4 | The burst gave 9,300 publishes a second, which is the limit of the client machines. The restart took 7.5 s |

### The stalls

The load made the sets' bytes uneven, and leveling started twice by itself: 2 s before the leader's kill, and 3 s before the partition. That spoiled both measurements, but gave slot moves without a new server.

| Event | Seconds | Longest stall, s | `recall_read_lease` a second | Most `release_read_lease` in a second: all sets; one leader | Most new connections in a second at one server | Longest accept queue |
|---|---|--:|--:|--:|--:|--:|
| Leveling, and the kill | 33 to 48 | 9.0 | 28,000 to 67,000 | 263,000; 146,000 | 970 | 1,340 |
| Growth | 48 to 61 | 8.8 | Up to 98,000 | 132,000; 39,000 | 3,440 | 2,420 |
| Power loss | 93 to 98 | 1.2 | Under 100 | 14,000 | 260 | 2 |
| The machine's return | 98 to 120 | 4.1 | Under 100 | 4,800 | 1,150 | 190 |
| Leveling, and the partition | 120 to 137 | 12.3 | 21,000 to 77,000 | 389,000; 117,000 | 1,160 | 1,000 |

**Recalls.** Each leveling caused about 14 s of recalls. 96% and 93% of their acknowledgements went to servers that had become leaders within the last 10 s. During growth it was 44%.
The busiest of those got 426 recalls and 146,000 acknowledgements in one second. The source explains this by three rules, which no experiment has separated:

1. For 13 s after a set has acquired any slot, the first change of each of its shared keys recalls from every set. Leveling moves a few slots between many sets: its first round had 56 moves.
2. A proxy's new leader pushes each recall to all of its logged clients, about 90, during the first 0.7 or 1.5 s. It repeats each push every 15 ms until it is acknowledged, so a queue multiplies the acknowledgements.
3. A saturated leader hands over to a faster member, which is then a new leader under rule 2. The 155 s had 28 such handovers, and 23 that evened out the hosts.

Remedy 4 does not cover these recalls, since their keys do change. Candidates, none of them built: inherit only the keys of the acquired slots, and let a new proxy leader end all of a client's leases with one message.

**Handshakes.** The eight new machines accepted 15,000 to 18,400 connections a second for 4 s. In the second of these, all mounts together finished 895 operations instead of 8,300.
The leader of one old set had just changed and was saturated too, so the two causes are not separated. The returned machine accepted under 200 connections a second for 15 s, and up to 620 when it became a leader again, with stalls of 1.2 s.
The stall of 4.1 s followed four handovers between other machines. So the guess that a return causes a burst of handshakes was wrong at this load.

**Handovers.** Without a move or a fault, each stall of 3 to 5 s followed a group of handovers. A mount made 0.7 operations a second, so many had no standby connection:
the median follower had 2,600 descriptors and the median leader 7,200. A new leader then accepted up to 1,400 connections a second.

### The overload

All resident jobs restarted with 20 held files at once. 30 s later, 48,000 callers ran a closed loop for 15 s, beside the open loop. From the jobs' start until 60 s after the burst, the client machines had almost no idle CPU time.
In the 45 s after the burst, their 400 cores spent 204 in the mounts, 44 in the watchdogs and 23 in Python. The server machines were 40% idle, and leveling ran for 35 s.

| Requests a second | Steady | After the burst | The first run's overload |
|---|--:|--:|--:|
| `renew_leases` | 19,600 | 43,800 | 60,000 to 122,000 |
| `ping` | 1,400 | 14,600 | 25,000 to 56,000 |

The open loop ended 65 s after the burst, with a median latency of 2 s in its last 10 s and 100,000 operations not started. After 136 s, 18 machines still had jobs that were not ready.
Requests fell to 11,000 a second within 10 s after the jobs and the generators were ended. Five client machines did not finish, and the tunnels of four of them had stopped answering some servers.

One `close` of a resident job failed with `EIO` during a leveling, because its write lease "was not renewed for 12 s". No other client used that file, so the lease should have lasted 5 minutes.
From the source: the leader recalls a lease whose watch has expired if its holder has renewed lately, and then revokes it after 12 s of silence. It was not reproduced.

### Mistakes in the second run

- Leveling was not foreseen. In so small a volume, a few streamed files make a set uneven. The first run had none during its faults.
- Python used 130 cores for 30 s when the jobs restarted, presumably because the copied library's bytecode was out of date. The burst therefore did not begin from a calm cluster.
- Eleven generators of paused mounts were again paused while they prepared. One on a slow machine never started, so that machine's results were not merged. Its check did not finish either. The other 699 records of the fault phases were verified.
- The overload took the time of the last checks: 117 of its 1,200 records were not checked.
