# Scale figures before release 0.4.0

These sections were part of [the manual's page](../docs/scale.md). They are from `7691dfe` or earlier commits, and were not measured again.
All runs use three synced replicas and TLS. Each figure is from one run unless several values are given. A session is a client of
`shoal bench --internal-sessions`, which keeps directory ids and resolves no path.

| Setup | Hardware |
|---|---|
| Idle machine | A 32-core AMD EPYC virtual machine with one disk, which ran nothing else |
| Busy machine | The same kind, running other work (load average 50 to 200). Its timings are pessimistic and noisy. "tmpfs" marks runs with the data in memory |
| Many machines | 102 server machines with 4 cores, 17 client machines with 8 cores, and one for the configuration store. They are virtual machines on shared hosts, whose speeds differ by up to a factor of two. Traffic passes through user-space tunnels, which use the machines' cores and have a round trip of 3 ms or more |

`scripts/scale.sh EXPERIMENT [PARAMETER=VALUE]...` reproduces a single-machine result, and prints each figure beside
its target. Without arguments it lists the experiments and their parameters.

## Known shortfalls

| Target | Result |
|---|---|
| Peak throughput grows at least 0.85 times linearly up to 100 machines | 0.62 to 0.71. It is 0.79 to 0.85 if the small cluster's leaders have as many connections, and 1.00 at an equal offered load of 3,500 publishes a second for each set |
| Sets end within 5% of even after growth | Met if the volume was [level](../journal/specifications/configuration-store.md#even-bytes) before. Growth directly after a skewed fill left a set 18% from the mean. Under the main job, with only 40 to 80 MB a set, the worst set was 8% to 28% from it |
| Lookups in a directory of 2 million files within 20% of a small one's rate | Met through a mount. Through the library, at the servers' peak, 35% to 45% of it. The small directory is answered from memory, the large one from the index's tables |
| No data moves between old sets | Growth moves none. Leveling does, before and after a growth: 8% of a small, skewed volume |

## 1,000 servers

`scripts/scale.sh startup` and `scripts/scale.sh configuration`, idle machine.

| | Result | Target |
|---|---|---|
| Until the volume serves | 7.8 s | 60 s |
| Resident memory of an idle server, largest | 35.0 MiB | 48 MiB |
| The same with shared pages divided among the processes, mean | 8.0 MiB | |
| Idle CPU of all processes | 1.46 cores | 2 cores |
| Elections in 333 sets under a closed-loop load | 0 | No storm |
| From a layout change's commit until the servers have it, p99 | 59, 87, 108 ms | 1 s |
| Messages for one change | One for each server | Linear |
| Races of two conflicting changes with exactly one winner | 50 of 50 | All |

One machine cannot measure the throughput of 1,000 servers: it published 80,000 files in the first 20 s, while the
leaders opened up to 110,000 connections to each other.

On many machines, ten servers each, 1,000 servers were healthy 4.3 s after their start. 12,002 sessions then published
from cold connections for 20 s, rising from 45,000 to 93,000 files a second, with p99 0.85 s. All 1,465,119 files were
verified. There were 86 further elections, a count that includes [handovers to a faster member](../journal/specifications/replication.md#handover-and-placement).

## Throughput by machine count

One server a machine, and one client machine for every two sets, each running
`shoal bench publish --clients 1000 --threads 6 --files 5000 --duration 26` with 4 KiB files. Rates omit the first 14 s, in
which saturated leaders hand over to faster members. Three rounds alternated eight clusters of 12 machines with one of 102.
These runs checked 1% of the publishes from another session, and skipped the final check of every file.

![Publishes a second by machine count](scale/throughput.svg)

| Server machines | Publishes a second | Of linear |
|---|---|---|
| 12, median of each round | 28,900, 30,300, 26,600 (single clusters: 23,400 to 33,300) | |
| 24, four clusters | 48,700 to 52,600 | 0.86 |
| 48, two clusters | 87,800 and 88,600 | 0.76 |
| 102, each round | 161,300, 158,800, 160,200 | 0.66, 0.62, 0.71 |

Most of the loss is batching. A leader has 12 connections in the small cluster and 102 in the large one, so fewer requests
share a packet, and its machine handles about twice the TCP segments for each publish. With 102 connections (`--threads 51`),
the small clusters reached 22,500, 23,500 and 22,100, against which the large one is at 0.84, 0.79 and 0.85. Also, hashing
gives every set the same load, so the slowest set bounds the peak.

| Open loop, 3,500 a second offered to each set | 12 machines, 8 clusters | 102 machines |
|---|---|---|
| Served | All | All: 119,900 |
| p99 | 119 to 254 ms | 805 ms |

## 12,000 connections to one set

On many machines, 12,002 clients with their own connections start at once and offer 2,400 publishes a second in all. Then
the leader is killed. No run had an error. `scripts/scale.sh connections` is the same experiment on one machine.

| | Two runs | Target |
|---|---|---|
| Connections to the fullest server, before and after | 11,943 and 12,032; 11,943 and 12,034 | 12,000 |
| Longest wait of an operation in the failover | 0.70 s, 0.78 s | 1 s |
| Until every client had started | 2.3 s, 2.8 s | |
| Longest wait of an operation in the seconds after that | 1.3 s, 1.6 s | |
| Steady p99 | 49 ms, 58 ms | |
| Resident memory of each server | 386 to 415 MiB | |

Clients keep [standby connections](../docs/wire-protocol.md#connections) to the followers, because each new connection
[costs a server CPU time](../journal/specifications/wire-protocol.md#measured-costs).

## Rebalance

`scripts/scale.sh rebalance`: 30 servers with 4 KiB files idle for 40 to 45 s and grow to 33. They then grow to 36 while
1,000 sessions publish into one directory in a closed loop. Moved bytes include metadata, and the minimum does not.
Deviations are those of the worst set's bytes from the mean.

| | 400,000 files in 1,000 directories of skewed size | The same, `idle_seconds=0` | `directories=1 files=600000` | Target |
|---|---|---|---|---|
| Setup | Idle machine | Busy machine, tmpfs | Busy machine, tmpfs | |
| Deviation after filling | 28% | 28% | 2.5% | |
| Part of the bytes that leveling moved | 7.9% | 0 | 0 | |
| Deviation before the growth | 2.2% | 28% | 2.5% | |
| Deviation after it | 0.5% | 18% | 3.0% | 5% |
| Moved by the growth, over the minimum | 1.04 | 1.12 | 1.02 | 1.1 |
| Moved by it between old sets | 0 | 0 | 0 | 0 |
| Rebalance at peak load | 11 s | 8 s | 12 s | Finishes |
| Rate meanwhile | 0.85 | 0.98 | 0.95 | 0.8 |

Slot counts end within 0.1% of even.

`scripts/scale.sh many-directories`, busy machine, tmpfs, 30 to 33 servers, one empty file a directory on average:

| | 1,000 directories | 1,000,000 directories |
|---|---|---|
| Until the new set is in the layout and serves | 0.38 s | 0.53 s |
| Until it owns its share | 0.52 s | 1.33 s |
| Log syncs of all leaders meanwhile | 70 | 1,105 |
| Bytes copied for each existing directory | 39 | 21 |

A directory's record names no set, so growth rewrites none. The records in the moved slots are copied, and that time
grows with their number.

## Missing names

`scripts/scale.sh missing-names servers=N` sums the leaders' request counters while 64 sessions look up new names in
a wide directory. A refusal costs one more request.

| Servers (added) | Requests for each name | During a rebalance, without refusals | Refusals, lookups |
|---|---|---|---|
| 12 (3) | 1.000 | 1.001 | 118, 100,934 |
| 400 (40) | 1.000 | 1.001 | 384, 173,964 |
| 1,000 (40) | 1.000 | 1.000 | 259, 241,311 |

The excess includes leader probes, and the lookups in flight when the run ends.

## 2 million files in one directory

`scripts/scale.sh large-directory`: 12 servers, 256-byte files, an idle machine whose host was busy. Rates are from three
rounds, alternating with a directory that starts at 10,000 files.

| | Result | Target |
|---|---|---|
| `ls -f` through a mount | 1.5 s | 5 s |
| Its first entries | 52 ms | 100 ms |
| Peak memory of the mount | 35 MiB | Bounded |
| Publish rate over the small directory's | 1.09 | 0.8 |
| Lookup rate over the small directory's, library | 0.35: 183,000 to 236,000 a second against 538,000 to 697,000 | 0.8 |
| The same through one mount (busy machine, tmpfs) | 1.15: 8,300 to 9,800 a second against 7,400 to 7,900 | 0.8 |

`rm -rf` removes one file at a time. It took 0.61 ms a file during its first 25 s, against 0.66 ms in the small directory.
`scripts/scale.sh remove-directory` runs it to the end: it succeeded at the first attempt, in 26 minutes, with 41 MiB in the
mount (busy machine, tmpfs).

`scripts/scale.sh listing files=N rounds=3`, on the same machine, in ms:

| Files | Library | `ls -f` | `find` | Python's `os.scandir` | `ls -l` |
|---|---|---|---|---|---|
| 10 | 0.53 | 6.8 | 4.8 | 1.5 | 7.2 |
| 7,000 | 4.7 | 13 | 11 | 7.8 | 2,391 |
| 100,000 | 47 | 76 | 121 | 93 | Not measured |
| 2,000,000 | 1,113 | 1,013 | 1,563 | 1,177 | Not measured |

## A new hot directory

`scripts/scale.sh hot-directory seconds=2`: 12 servers, idle machine, 15,000 publishes a second in an open loop. Over six runs,
p99 was 26 ms (20 to 68) in a new directory, which widens during the run, and 19 ms (15 to 31) in one that was already wide.

## 20 million files on one set

`scripts/scale.sh large-set`, busy machine, tmpfs, 64-byte files, `--memory 512MiB`. All files were verified.

| | Result | Target |
|---|---|---|
| Peak resident memory of a server | 302 MiB | 512 MiB |
| From SIGKILL just after writes until the set is healthy: all three servers, the leader | 2.3 s, 0.6 s | 5 s |
| Data directory | 4.4 GiB | |

## Capacity model (an extrapolation)

400 servers form 133 sets, for 2 PB in 3 billion files. Nothing here was measured at that size.

| Quantity | Needed | Basis |
|---|---|---|
| Data on each server | 15 TB in 22.6 million files | 20 million files of 64 bytes were measured. A larger file has more index keys |
| Metadata on each server | About 5.4 GB | 238 bytes for each of those files, with its content |
| 200,000 publishes a second | 1,500 for each set | 34 sets on 4-core machines served 3,500 each in an open loop, and 4,700 at peak. With 12,000 client hosts no requests share a packet, so expect less |
| 1 million publishes a second | 7,500 for each set | 1.6 times that peak, which extrapolates to 630,000. It needs faster machines; p99 under 10 ms is not shown |
| Connections to each server | 12,000 from client hosts; a leader also has 132 from other leaders | Allow 0.4 GiB beyond `--memory` on every server |
| Connections of each client host | 399 | One to each server |
| One growth step of 13 sets | 178 TB (8.9%) in 7 days: 23 MB/s to each new set | Large files moved at 161 MB/s to one set without other load (busy machine, release 0.1.0), which is one day |
| The same in files | 20.5 million to each new set | 4 KiB files moved at about 1,600 a second to each set under load (release 0.1.0), which is 4 hours |
| Imbalance from narrow directories | | At worst, every directory has 2,048 files. The standard deviation of a set's file count is then 1%, so leveling rarely starts |
