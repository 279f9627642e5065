# Latency and CPU time of a publish under load

The open-loop p99 at half of the library's peak was 20 ms against a goal of 10 ms, and a publish cost about 300 µs of CPU time
against 250 µs. **Both goals are still missed.** This continues [commit.md](commit.md) and [cpu.md](cpu.md).

## Method

12 servers on one virtio disk (ext4 without a journal), 32 virtual CPUs, 20,000 publishes a second from 2,048 sessions. Variants
were switched every 250 ms, in random order, inside one run. A cell is the median of 8 to 12 such slices, so it hides rare stalls,
and its p99 is lower than that of a whole run. Equal settings differ by about 5% in p50 and 15% in p99 within a run, and by more
between hosts. Figures are from an idle machine unless marked *shared*. Commit 8c6c98e holds the prototypes and the trace points.

## Where a commit's time goes

We suspected the leader's loop and the client threads. Timestamps say that it is the sync. Means in µs:

| Stage | Release 0.2.0 with separate inode blocks, shared | Also writing before applying, idle |
|---|---|---|
| Client to the leader's handler | 228 | 167 |
| Waiting for the next log frame | 1,023 | 371 |
| That frame's write and sync | 1,026 | 828 |
| Waiting for the follower, and applying | 222 | 313 |
| Admission and reply in the leader | 129 | 55 |
| Leader to the client's coroutine | 282 | 196 |
| One request; a publish has 3.25 in sequence | 2,910 | 1,930 |

A leader waited for a CPU for at most 1 µs a publish, and pinning the threads gained nothing.

About nine logs sync at any moment, 12,700 times a second in all. A block trace showed three requests in sequence for each: the
data, the inode and the flush. The inode was written every time, because segments that were prepared during the peak run
had no zero fill, so each frame converted an extent. The servers also shared a few inode blocks, and waited for each other. All
completions run on the CPU that takes the disk's interrupts, which was 70% busy.

A commit takes about 1.5 syncs. With 0.75 ms for each and 0.5 ms for the hops, the mean publish takes 5.3 ms on this
disk. The p99 is about twice the median: 6% of the arrivals find their own session busy, so it measures two publishes in sequence.

## Kept

| Change | p50, p99 in ms without | With |
|---|---|---|
| A block group for each server of a local cluster (`chattr +T`); p50 of four runs of 2 s | 8.4, 9.2, 8.5, 8.7 | 7.6, 7.3, 7.8, 7.0 |
| The leader starts its next frame before it applies, and frames of up to 1 MiB use AIO; two runs | 6.3, 14.4; 6.2, 12.3 | 6.0, 13.0; 5.7, 11.5 |
| The first of those alone, in the final code, at 20,000 and 25,000 a second | 7.0, 14.5; 10.0, 23.1 | 7.0, 15.9; 8.7, 21.0 |
| A huge page for the frame buffer; two runs | 6.0, 13.0; 5.7, 11.5 | 6.0, 11.7; 5.4, 12.1 |
| With it, small frames write 128 KiB of zeros ahead; two runs | 6.0, 11.7; 5.4, 12.1 | 4.9, 9.7; 5.2, 10.9 |
| The same in whole runs at 21,000 a second, another host | 7.1, 16.1; 7.4, 16.8 | 6.5, 15.7; 6.5, 14.7 |
| A minority batch every 12 ms, not 4; two runs. CPU time fell by 9% and 4% | 6.0, 13.0; 5.7, 11.5 | 6.2, 12.3; 5.2, 10.4 |
| The same as 192 entries for 32, in the final code, at both rates. CPU time did not change | 6.4, 13.4; 8.1, 22.0 | 7.0, 15.9; 8.7, 21.0 |

Only the block groups and the zeros are clearly beyond the noise. The zeros replace the background fill of
[storage.md](storage.md). They double the log's bytes while frames average up to 32 KiB, where the limit was 16 KiB. Limits of 24, 32
and 48 KiB could not be told apart, nor could steps of 128 and 384 KiB.

Two faults of the cleaner affected the seconds after a pause in the load, which is when the open loop starts. The unused end of a
256 MiB segment counted as garbage, so all its blobs were copied where one hole would do. And that copy continued when the load resumed.
Tests show both. Their gain in latency was not measured by itself.

## Not kept

| Attempt | Result | Why not |
|---|---|---|
| A spinning thread for the leader's socket writes, 22% of its loop | 6.4, 12.8; 5.5, 11.4 against 6.0, 13.0; 5.7, 11.5. The same peak | No gain, 12% more CPU time |
| Sending to the follower only when the leader starts a frame | 6.9, 14.7 against 6.6, 14.7, shared | Fewer messages, no gain |
| Starting a batch only when the previous one is applied | 9.0, 21.5 in that run | Slower |
| At most 8 applied entries in an iteration | 8.2, 23.1 against 7.7, 19.1 | More replies, each a system call |
| No minority delay; every frame on the log thread | 8.1, 20.2; 8.3, 22.3 in that run | Slower |
| At least 900 µs between frames | 6.5, 14.5; 6.0, 12.3 against 6.0, 13.0; 5.7, 11.5 | Slower |
| The [parallel rename](rename.md) for a name that the session created | 5.5, 11.9; 5.8, 11.8 in those runs | Within the noise, for one more log entry |
| Collecting decisions every 100 ms | 6.5, 16.6; 5.8, 12.1 in those runs | No gain |
| Library threads spin up to 200 µs of mean work | 5.6, 11.4 against 7.0, 15.9; at 25,000 a second 7.7, 21.2 against 8.7, 21.0 | The largest remaining gain, but 31% to 38% more CPU time in all, taken from the application |
| That, servers spinning up to 400 µs, and the parallel rename | 5.3, 10.4; at 25,000 a second 7.1, 17.8 | The same, and still above the goal |
| A rate limit on RocksDB's table writes and deletions | p99 12.6 against 13.4 over 12 s; 21.5 against 16.1 over 22 s, shared | A compaction triples the latency for 300 ms, but spreading it gained nothing |

## CPU time

Nothing helped beyond the noise. Medians at the peak, in µs for a publish:

| Attempt | Without | With |
|---|---|---|
| AIO for frames of up to 1 MiB (kept; the log threads had 6% of the profile), three runs | 303, 276, 328 | 272, 293, 307 |
| No blob cache and a short log cache in followers; their loops | 85 | 88 |
| Prefetching commands, and one allocation for the send queue; leader and followers | 87, 85 | 90, 88 |
| Write layers of 2 MiB | 293 | 364 |
| No spinning in servers; followers' loops | 95 | 80 |

Followers do spin at the peak. Ending that needs a rule that tells the peak from a serial load, which their mean work does not.

Three servers and the client, confined to two CPUs, used 198 to 248 µs at 7,100 to 8,900 publishes a second, before and after these
changes. So a third of the cost on 32 CPUs comes from spreading the work: smaller batches, wakeups and, we assume, cold caches.

## Result

`scripts/compare.sh shoalfs groups=serial,library`, three alternating runs. The later version had a limit of 48 KiB for the zeros, and
includes changes to the mount.

| | 0.2.0 | After |
|---|---|---|
| Publishes a second | 39,634, 42,190, 42,478 | 45,036, 41,915, 36,487 |
| CPU time for each, µs | 306, 285, 292 | 280, 297, 328 |
| p99 at half of that rate, ms | 17.3, 16.1, 28.3 | 17.0, 15.2, 11.8 |
| The same in a new directory | 23.6, 26.0, 27.8 | 23.1, 22.8, 24.6 |
| p99 at 2,000 a second | 6.6, 6.8, 8.2 | 5.4, 7.3, 4.1 |
| The same beside a stream | 11.5, 11.4, 10.1 | 9.4, 11.3, 10.1 |
| One thread's publish through a mount, p50 ms | 1.95, 2.00, 2.10 | 1.64, 1.62, 1.70 |

With 12,000 sessions, arrivals seldom wait, and the median slice had a p99 of 10.5 ms. Whole runs of 3 s at half of the peak did not
confirm that: 20, 35 and 64 ms. We did not find the cause. On a heavily shared host, 0.2.0 gave 93, 129 and 51 ms at 18,000 a
second, and this version 53, 44 and 73.
