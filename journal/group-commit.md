# The servers' commit path

## Problem

A set that takes its share of the target, 1,500 publishes a second from thousands of connections, spent 981 µs of its three servers' CPU time on each.
A program that only receives, syncs and answers the same three requests needs 140 µs. Separately, the main job on 8 mounts runs at about 12 / (seconds of a change),
because the kernel holds a directory's lock for two changes, and a change took 2.7 ms.

Figures are from idle 32-core EPYC virtual machines with one virtio disk and ext4 without a journal. Counts are for one publish. No run had a wrong answer.

## The limit

That program has no TLS and no state. Two runs each, with 3,000 connections:

| µs | epoll and AIO | io_uring for sockets and log |
|---|--:|--:|
| A commit at once | 310, 326 | 321, 328 |
| One poll each millisecond | 149, 133 | 150, 151 |

**io_uring gains nothing.** Wakeups, syncs and TCP cost the time, and not the entry into system calls.

## CPU time at 1,500 publishes a second

`scripts/measure-server-cost.sh DIRECTORY open-loop`. Rows accumulate. The variants are in "Prototype: select the commit path's variants by environment variables, and trace commits".
The first two rows are medians from an earlier series, in which the system calls fell from 105 to 92.

| Change | CPU µs, three runs | Leader's loop | Syncs | p50 ms |
|---|---|--:|--:|---|
| 0.5.0 | 981 | 588 | 3.1 | 4.2 |
| epoll without Asio | 970 | 579 | 3.2 | 4.2 |
| That, and the fill pattern without allocations (2% of a profile before) | 960, 975, 935 | 573 | 3.5 | 3.7, 3.8, 3.4 |
| Followers apply 64 entries or 256 KiB at a time, or at a heartbeat | 902, 911, 914 | 563 | 3.3 | 4.0, 3.7, 3.7 |
| Spinning for a write only while frames hold single entries | 909, 906, 902 | 564 | 3.2 | 4.1, 4.3, 3.7 |
| 1 ms between commits | 654, 637, 636 | 432 | 1.2 | 5.3, 5.5, 5.2 |
| **1.5 ms instead (chosen)** | **542, 591, 554** | 381 | 0.9 | 5.8, 6.2, 6.0 |
| 2 ms instead | 522, 545, 545 | 377 | 0.7 | 7.1, 7.3, 7.3 |

A publish's next request arrives about 1.3 ms after its last one was sent to the followers. With an interval of 1 ms it often misses the next commit, so 1.5 ms costs little more latency.
The rule for spinning gains nothing by itself. It is there because the interval leaves the log idle, which the earlier rule took for a lone caller.

### Who waits

An interval slows every caller that sends one change after another. So `WriterMeter` allows it only if the last 100 ms had at least 64 sessions, with at most 8 changes each on average.
The first plan counted only connections, which would also have slowed a closed loop of 64 to 500 sessions. A mount is one session, so the main job on 8 mounts never waits.

| Three runs | Before | With all three changes |
|---|---|---|
| One caller, publishes/s | 467, 496, 454 | 448, 496, 452 |
| 16 sessions in a closed loop on 12 servers | 4,081; 3,966; 4,198 | 4,076; 4,099; 4,067 |
| Main job on 8 mounts, 6 s without growth | 2,712*; 3,479; 3,094 | 2,489*; 3,182; 3,204 |

\* The virtual CPUs waited 93 s for the host in that pass.

## Where a change's time goes

Means in µs, from timestamps of each log entry on the leaders of 12 servers. Medians of three runs.

| Stage | Main job on 8 mounts | The same on tmpfs | 16 sessions |
|---|--:|--:|--:|
| From the proposal to the start of its frame | 405 | 222 | 176 |
| The leader's write and sync, until its loop has seen them | 724 | 151 | 428 |
| Then waiting for the follower | 287 | 204 | 288 |
| From the commit to the end of applying | 252 | 222 | 83 |
| The rest: the mount's loop, both sockets, and the leader's other requests | 1,220 | 1,290 | About 300 |
| **A rename, as the mount's metrics time it** | **2,885** | **2,084** | |
| Publishes/s | 3,182 | 3,682 | 4,076 |

**Without any disk the job gains only 16%.** Each stage also waits for an iteration of a leader's loop, which is busy with the job's reads, and the largest part is outside the commit.
So fewer reads and a cheaper mount shorten a change more than the log can. A change of 0.5 ms is out of reach on this disk: eight logs share its one queue, and a sync alone takes 0.4 to 0.7 ms.

### Applying in the iteration that commits

A leader starts its next write before it applies, and did so by waiting for the next iteration of its loop, which first serves all new requests. It now applies at the end of the same one.
These runs had a mount with fewer requests ("Prototype: vary a leader's applying and the spinning for writes").

| Three runs | Next iteration | Same iteration (chosen) | Also spinning while the log is busy |
|---|---|---|---|
| Main job, publishes/s | 3,826; 3,963; 3,610 | 3,917; 4,065; 3,980 | 3,968; 4,086; 3,876 |
| From the commit to the end of applying, µs | 284, 271, 276 | 219, 212, 215 | 205, 205, 208 |
| Its servers' CPU seconds | 40, 40, 39 | 41, 40, 40 | 46, 46, 45 |
| 16 sessions, publishes/s | 3,958; 3,933; 3,883 | 3,912; 4,094; 4,006 | 4,651; 4,834; 4,406 |
| Its servers' CPU seconds | 32, 32, 31 | 31, 32, 31 | 49, 50, 49 |

Spinning while the log is busy gains 16% for 16 sessions, mostly in the follower, for 57% more CPU time. It is not the default, because the main job gains nothing.

## Not built

| Idea | Measurement | Why not |
|---|---|---|
| Skipping the admission stages after one lookup | All 16 stages take 2.1% of a leader's loop at 1,500 publishes/s, 1.7% at the peak and 1.6% in the main job (profiles on a loaded machine) | A second path would repeat each stage's condition, and must still reserve space, quota and the retry id |
| Polling sockets only once a millisecond | 588 µs against 668 with an interval of 1 ms, at a p50 of 9.2 ms against 5.4. Every 2 ms: 361 µs and 14.9 ms | It also delays reads, which are most requests |
| Sending to both followers at once | The wait for the follower falls from 287 to 213 µs, and the sync rises from 724 to 808 | The job's rate is the same |
| Never spinning | One caller: 446, 519, 433 publishes/s, with 36% less CPU time in the servers | It cost 8% [on another host](publish-cost.md) |

The peak of one set did not change: 11,514; 12,030; 9,943 before all changes, and 12,118; 11,216; 11,606 after. [Profile-guided optimization](profile-guided-optimization.md) raises it.

The rest of the leader's profile is flat. At 1,500 publishes/s without the interval, `send` has 25%, `io_submit` 11%, applying 12%, waiting 13% and all allocation 2.5%.
At the peak, applying has 39%, mostly cache misses in the index's write buffer. No timer, coroutine frame or parser has 2%.

## Wrong guesses

- **That the admission stages are expensive.** They are many, but each tests an empty table.
- **That the sync is most of a change in the main job.** It is a quarter.
- **That Asio's mutex could be replaced by any mutex.** The first epoll loop allocated under its own. A failed allocation stops a thread of the library without unwinding, and the loop then waited forever.
