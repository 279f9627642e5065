# Latency of one commit

## Problem

The kernel holds a directory's lock across each mkdir, rename and unlink, so a mount does one replicated commit at a time. With
12 servers on one disk, 4 mounts made about 3,000 directories a second, although a bare synced overwrite takes 0.13 to 0.3 ms.
Separately, the open-loop p99 at half of the library's peak was 31 ms, for no known reason.

Unless stated, figures are from an idle 32-CPU KVM guest (Linux 6.18, one virtio disk with one queue, ext4 without a journal),
with 12 servers and one wide directory. Variants were switched at run time in one cluster and alternated; a cell is the median
of three rounds of 0.3 s (0.5 s with 32 mounts). Equal settings differed by up to 20% between clusters and 10% within one.
Each table comes from one cluster, so compare rows only within a table.

## The device

Median µs of a 4 KiB overwrite and its sync, one file for each writer. One run on a busy machine; the first and last rows are the
same program, and show the noise.

| Method | 1 writer | 2 | 4 | 8 |
|---|---|---|---|---|
| Direct `pwrite`, `fdatasync` | 111 | 144 | 342 | 477 |
| The same, 512 bytes | 170 | 226 | 275 | 375 |
| Buffered `pwrite`, `fdatasync` | 174 | 245 | 374 | 551 |
| `pwritev2` with `RWF_DSYNC` | 159 | 140 | 204 | 503 |
| AIO with `RWF_DSYNC`, polled | 115 | 141 | 230 | 324 |
| AIO write, polled, then `fdatasync` | 153 | 170 | 278 | 320 |
| AIO write, then AIO sync, both polled | 257 | 192 | 252 | 335 |
| Direct `pwrite`, `fdatasync` again | 109 | 140 | 198 | 486 |

The device has no FUA, so every method is a write and a flush. The block layer keeps one flush in flight and merges those that
wait: 1.0 flushes a sync with 2 writers, 0.77 with 4, 0.4 with 8. No method is clearly faster by itself. What matters is how many
of our threads must be woken around it.

## Where the time went

Kernel traces (`sched_switch`, `block_rq_*`, socket and AIO calls) showed:

| Finding | Cost |
|---|---|
| Each replica woke a thread four times: loop to log thread, after the write, after the flush, back to the loop | About 50 µs each, and 20 µs for the waker |
| A follower applied earlier entries before it started its write | 50 to 80 µs from receiving to writing, against about 25 without |
| A write updates the modification time once a tick (4 ms), and without a journal `fdatasync` then writes the inode. Servers on one disk also share inode blocks | 66 µs and a wakeup, in 27% to 49% of the syncs. A tight benchmark loop sees it in 3% |
| The minority's batch every 4 ms | By arithmetic, 12% of the syncs through 4 mounts |
| Spinning ended, or never started, while the server's own write was in flight | One more wakeup |

A commit now takes about 0.45 ms from the leader's receiving to its reply when it is alone (trace on a busy machine): 45 µs until
the follower's message has left, 25 to 45 until the follower submits, 200 to 320 for the sync, 20 for the acknowledgement, and 55 to
apply and reply. On the idle machine the median sync, from `io_submit` to `io_getevents`, took 297 µs alone, 337 with 4 mounts and
514 with 32. Of that, the write is 80 to 100 µs and the flush 55 to 75; the rest is the submission (20 to 35), the inode, waiting for
another file's flush, and kernel workers, which all run on the one CPU that takes the disk's interrupts. **The goal of 0.35 ms alone
is not met, and the sync leaves no room for it on this machine.**

## Submitting from the event loop

| Step, each added to the last | mkdir, 1 thread, p50 µs | mkdir/s, 4 mounts | Publish, 1 thread, p50 µs | CPU a publish, 64 threads, ms |
|---|---|---|---|---|
| Before | 821 | 3,360 | 2,353 | 6.4 |
| Send before writing, apply after writing | 728 | 3,647 | 2,000 | 5.9 |
| AIO | 702 | 3,613 | 2,049 | 5.0 |
| Spin while a write is in flight | 682 | 3,930 | 1,755 | 5.1 |
| Spin up to 60% busy, not 20% | 689 | 4,443 | 1,959 | 5.7 |

Here AIO by itself saved only CPU, because the log thread had been spinning too. Taking single changes out of the later code:

| | mkdir, 1 thread, p50 µs | mkdir/s, 4 mounts | Publish, 1 thread, p50 µs | Publishes/s, 64 threads | CPU for each, ms |
|---|---|---|---|---|---|
| Before any change (f5eafd6) | 871 | 3,053 | 3,037 | 2,037 | 5.1 |
| All changes | 758 | 4,030 | 2,338 | 2,877 | 4.1 |
| Without AIO | 794 | 3,310 | 2,478 | 2,677 | 5.0 |
| Minority batch every 4 ms | 783 | 3,687 | 2,332 | 2,843 | 4.4 |
| Followers apply at once | 744 | 4,033 | 2,274 | 2,937 | 4.1 |
| No spinning | 947 | 2,757 | 3,284 | 2,053 | 2.0 |

The late apply shows in traces but not above the noise of these runs. It stays, because it is one condition and keeps an
acknowledgement from waiting behind a large batch.

We chose Linux AIO over io_uring, which was not measured: container runtimes often forbid io_uring, and we allow no fallback. The
price is 1 of `fs.aio-max-nr` for each server, and a killed server closes its sockets after 63 to 99 ms instead of 5 to 10, since the
kernel first waits to free the AIO context.

## Spinning

| Rule | Publish, 1 thread, p50 µs | CPU for it, ms | Creates/s, 32 mounts |
|---|---|---|---|
| None | 3,284 | 2.8 | 16,476 |
| 200 µs, and 800 µs during a write | 2,598 | 5.1 | 15,628 |
| Also 800 µs if that catches 60% of the later events | 2,338 | 5.9 | 12,392 |
| The same with 35% (chosen) | 2,052 | 7.1 | not run |

Long spins win on an empty machine and lose on a full one, and a thread cannot tell the two apart from its own core: its yields
return at once in both. So nothing spins while `/proc/loadavg` counts more runnable threads than three quarters of the CPUs.

| Limit of runnable threads, 32 CPUs | Creates/s, 32 mounts | Publishes/s, 32 mounts | CPU a publish, ms |
|---|---|---|---|
| 0 | 16,696 | 6,926 | 1.7 |
| 12 | 15,938 | 6,956 | 1.7 |
| 16 | 16,024 | 6,574 | 2.0 |
| 24 (chosen) | 16,272 | 6,568 | 2.4 |

We first chose 16. That also stopped much of the spinning at half of the library's peak, where it helps (see below).

Spinning without `sched_yield` was expected to be faster, and was far slower (publish 3,535 against 1,755 µs): the kernel often wakes a
thread on its waker's CPU. A limit on the busy share was replaced by one on the mean work between two waits, which separates the cases
better: 40 to 95 µs on servers under serial load, 400 to 1,200 µs at the library's peak.

## The tail

We sampled the event loops and kept the samples inside long iterations, at 15,000 publishes a second. The disk was not the cause: no
request took more than 2 ms. Leaders are 75% to 90% busy even at half of the peak, because batches shrink, so each stall is followed by
a long drain.

| Stall | Length | Fix |
|---|---|---|
| The write buffer's hash table grew | 10 to 31 ms | Partitioned by table (cpu.md) |
| A periodic scan of a small table sorted the whole write buffer | 14 to 21 ms | The same |
| Dropping a log prefix freed up to 128 MiB of cached entries at once | 20 to 38 ms, busy machine | At most 4,096 applied entries are cached |
| Zero fill of the next segment, 200 MB/s in 512 KiB writes | | 128 KiB writes, and only while frames average 16 KiB or less |

p99 in two runs of 3 s, after the first two fixes: 22.5 and 21.0 ms as it was, 11.4 and 12.5 with 128 KiB writes, 11.4 and 13.2 with a
sync after each, and 9.2 and 11.1 with no zero fill. The first variant ran first on a new cluster, which may overstate the gain.
Without spinning, p50 rose from 4.5 to 7.1 and 7.7 ms.

With all fixes, at 20,000 publishes a second (peaks were 36,000 to 44,000), at most 25 loop iterations in a run of 3 s took over 2.5 ms.
Slow publishes are spread evenly over time, p99 is about 2.2 times the median, and a fifth of those over 9 ms first waited for their own
session. What remains is the median of three serial commits through busy leaders. **The goal of 10 ms is not met.** Two runs each:

| Variant, with a limit of 16 runnable threads unless stated | p50 ms | p99 ms |
|---|---|---|
| No change (four runs) | 6.9 to 8.9 | 16.0 to 23.1 |
| Library threads spin too | 7.5, 7.6 | 16.4, 22.8 |
| All threads spin, up to 400 µs of mean work and 24 runnable threads; 50% more CPU | 6.0, 6.6 | 13.6, 14.4 |
| Replication leaves before the replies of the same iteration | 7.1, 7.3 | 15.9, 19.9 |
| Minority batches of 256 entries | 7.1, 7.4 | 15.9, 18.4 |
| `minority_delay` of 2 ms | 7.9, 8.1 | 18.4, 26.5 |
| AIO for frames of up to 512 KiB | 7.3, 8.0 | 16.3, 18.4 |
| No zero fill | 7.7, 7.7 | 16.5, 17.3 |

Only the limit of 24 was kept; by itself it was not measured at this load. At 15,000 a second and the limit of 16, p99 was 13.5 to 18.4 ms.

## Not built

| Idea | Why not |
|---|---|
| Flush through another, clean file, to skip the inode write | Durable only on file systems that overwrite in place, which nothing guarantees. With a journal there is no such write |
| Several frames in flight | Needs a new frame format to tell a torn tail from damage. Estimated, not measured: a commit finds its set's log busy a quarter of the time with 4 mounts, which costs about 4%, and at higher loads more syncs would land on the same interrupt CPU |
| 512-byte frames | No faster, and a synced block would be written again |
| A 5 s decommit delay in mimalloc | Page faults fell from about 1 to 0.3 a publish, with no clear gain in rate or p99, for 9% to 14% more memory (busy machine) |
