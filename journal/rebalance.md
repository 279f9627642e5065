# Speed of a rebalance under load

## Problem

With release 0.2.0, growing 12 servers to 15 under the closed-loop main job took 24 to 57 s, against 5.6 s for the baseline, and
the job kept 71% to 80% of its rate. On two other machines of the same type it took 13 to 14 s. The job writes about a fifth of
its bytes into slots that are being copied, and the volume is only 5 s old, so the duration grows exponentially with the ratio of the
write rate to the copy rate. The job had become twice as fast, and the copy had not.

A trace of every batch, and the disk's counters, showed:

| Finding | Size |
|---|---|
| Each 4 KiB blob was its own disk job, on the two threads that also serve clients | 22 ms of reading for a batch of 1 MiB, against 14 ms to commit it. The source then slept as long again |
| Those reads started the kernel's read-ahead, which is 8 MiB on this disk | Up to 180 MiB/s read for 30 MiB/s moved. In those seconds the job fell from 49,000 to 31,000 operations a second |
| Every change since the start of the move was sent, although the scan had sent most of them | More records than the scan itself, without a throttle |
| The planner prefers a heavy slot, here the directory that receives the first chunk of every streamed file | One move had 505 batches, and the others 140 to 190 |
| Leaders are 97% to 99% busy without any growth | Whatever a move uses of their event loops comes out of the job's rate |

Wrong guesses: the usage survey (it takes 60 ms), and a job that slows down by itself as the volume ages (it held 43,000 to 56,000 for 25 s).

## Small files

Two changes were kept. A batch's blobs are read in one job, with `POSIX_FADV_WILLNEED` for the next 16, and stay out of the blob cache. The source also
remembers the last change id at each point of its scan, and skips changes up to it.

Idle 32-core machine, three alternating runs. Each variant is a change of one line.

| Variant | Duration of the growth, s | Rate meanwhile, over the steady rate |
|---|---|---|
| 0.2.0 | 13.1, 14.2, 14.2 | 0.88, 0.91, 0.86 |
| Batched reads alone | 10.4, 28.3, 12.2 | 0.86, 0.74, 0.76 |
| Batched reads and skipped changes (chosen) | 8.2, 8.4, 7.9 | 0.92, 0.95, 0.85 |
| The same, and slots chosen without regard to their bytes | 7.1, 7.3, 6.5 | 0.99, 0.86, 0.94 |
| The same as chosen, and a purge that sleeps three times as long | 19.5, 9.3, 8.4 | 0.91, 0.89, 0.81 |

In traces, batched reads took a batch's reading from 22 to 8 ms. Skipping took the records after the scan from 20,700 to 39,900 a move down to 7,500 to 12,400.
Without load, 300,000 files rebalance in 3.2, 3.0 and 3.0 s instead of 4.8, 4.6 and 5.6, and read 342 MiB instead of 1,239 to 1,386. Ignoring bytes would save a second, and give up [even sets](placement.md#even-bytes).

Two loads that nothing was tuned to, one run each of `publish` in a closed loop: 12 to 15 servers with 520,000 files kept 0.86 of the rate for
25 s, and 3 to 6 servers with 100-byte files kept 0.60 for 30 s. No operation took more than 0.21 s.

The first design of the skipping could lose a write. A deposed leader may still send a batch with older values, and the destination's
progress did not tell whose batch it had applied. Each batch now has a random id that the progress repeats, and any other progress
makes the source forget its history. That holds after the scan too, which the second design had missed.

## Streams

Trying other workloads found two faults that the main job does not show. Idle machine, three alternating runs, each cut off after 40 s:

| Workload | Figure | 0.2.0 | After |
|---|---|---|---|
| 2 writers at about 280 MiB/s, 3 to 6 servers | Duration, s | Never finished | 7.4, 8.1, 7.2 |
| | Rate meanwhile, over the steady rate | 0.72, 0.68, 0.77 | 0.61, 0.55, 0.70 |
| 4 writers and readers, 12 to 15 servers | Duration, s | 30; twice not finished | 22, 31, 31 |
| | Longest operation, s | 3.0, 4.8, 5.8 | 0.99, 0.86, 0.90 |

In both versions, the second workload falls to a fifth of its rate for most seconds after about the eighth. That was not investigated; it also deletes
what it writes, on a disk that all servers share. On the development machine it did not, and its growth took 6.7 s instead of 14.

Batches of 1 MiB, one at a time, cannot outrun a stream. And the handoff began at a backlog of 1,024 changes, which can be 300 chunks.

| Option | Verdict |
|---|---|
| Larger batches always | Not built. A batch is one log entry, and delays the destination's small commits |
| Many small moves | Not built. Each adds an interval to every client's layout for good |
| Batches of twice what was just written, and writes that wait beyond 4 MiB a batch | Chosen. Streams are paced when a set has many small commits, so batches then stay small |
| Hand off when a batch has reached the end of the change log | Chosen. At most one period's writes remain |

The limit is about 65 MiB/s of writes to a move's slots here. In a growth by 10% those are a tenth of a set's, so by arithmetic it binds only above 650 MiB/s a set.

## Leveling

Under the main job at 300 operations a second, four sets of up to 70 MiB were leveled four times in 7 minutes, with 8 to 12 configuration changes each.
Every one corrected a real imbalance, but each adds intervals to the layout, and a small volume of short-lived files would never stop. The delay now
doubles with each leveling.

## The open loop through mounts

Its rate during growth had been reported as 0.82 to 0.91 of the steady rate. That growth lasts about a second, so the figure is the mean of two
counts of about 400 Poisson arrivals, with a failover among them. In three more runs, the seconds of the growth had 400 to 466 operations and the others 341 to 431.
