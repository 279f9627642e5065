# The main job on 12,000 real mounts

## The question

One machine runs a few hundred mounts, and 20 machines had run 1,000. The costs that grow with the product of mounts and servers were only computed:
4.8 million connections, 90 clients for each proxy, and one poll of 133 sets for each `stat` of a busy directory. Only many machines can answer these:

1. Are 50,000 publishes a second served through 12,000 mounts, and at what latency and CPU time?
2. How long do growth, a killed leader, a power loss and a partition stall the job when each leader has 12,000 clients, 1% of them paused?
3. What happens when all mounts start together on one Python environment and one reference file, and when everything restarts at once?

A few machines check the scripts first, and 3,000 mounts look for the first bottleneck at a quarter of the cost.

[docs/scale.md](../docs/scale.md#the-main-job-on-12000-mounts) has the method and the figures. The answers are no, up to 8 s, and an overload. The restart took 4.6 s, and no answer was wrong.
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

## The second run: the questions

The first run preceded the [four remedies](overload-feedback.md) and other changes of this release. The simulator has 160 clients and no cost for a handshake,
and 3,026 mounts showed neither the overload nor the long stalls. Only the full counts can answer these:

1. Is every answer right, and every acknowledged file verified, through growth, a killed leader, a machine's power loss, a partition and 1% paused mounts?
2. Does a burst of overload now end by itself?
3. What causes the stalls of up to 8 s in growth and after a machine's return? The best candidate is a burst of TLS handshakes, so each server's connections, CPU time and accept queue are sampled every second.
4. What is the peak, and how long does a restart of everything take?

The cluster keeps the counts, and has 39% of the first run's cores. The first run's limit was each server machine's tunnel, so the server machines stay as many and become smaller.
