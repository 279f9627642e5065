# Small files beside a stream

## Problem

One writing stream raised the p99 of 2,000 publishes a second from 8.8 to 41 ms. The goal is twice the value alone.
*Quiet* figures are from an idle 32-core guest with 12 servers on one virtio disk, *loaded* ones from a guest that was also
compiling. [streaming.md](streaming.md) has the throughput work.

## Where the time goes

We suspected the ordered log: a small entry waits for the MiB before it. But `fio` alone shows the effect, with no log.
Eight writers of 4 KiB with `O_DSYNC`, 6,400 a second offered; one run, lightly loaded:

| Beside them | Bulk MiB/s | Small write p50, p99 in ms |
|---|---|---|
| Nothing | | 0.42, 0.81 |
| 1 synced writer of 1 MiB | 673 | 0.64, 1.7 |
| 3 of them | 844 | 1.6, 4.2 |
| 12 of them | 960 | 7.1, 20 |
| 3 synced writers of 256 KiB | 536 | 0.81, 1.8 |
| 3 writers of 1 MiB that never sync | 926 | 7.0, 21 |

The disk behaves as one queue, and a sync waits for all bytes ahead of it, whoever wrote them. Replicating payloads outside
the log would not shorten that queue, so it was not built. The bytes in flight must be bounded over all sets, and only the
writer sees all of its sets.

## Options

A fixed limit in the client, loaded, one run each. Publishes alone had a p50 of 8.3 ms and a p99 of 19 ms.

| In flight | Publish p50, p99 in ms | Stream, MiB/s |
|---|---|---|
| 24 chunks, as before | 30, 66 | 441 |
| 2 chunks | 18, 37 | 192 |
| 1 chunk | 13, 29 | 126 |
| 2 pieces of 256 KiB | 11, not usable | 111 |
| 1 piece of 256 KiB | 10, not usable | 56 |

The last two p99 were above 300 ms; those runs probably met the stall that the last section describes. Pieces were dropped
because a write would no longer be atomic within a chunk. A window was dropped because a write to an unavailable set would
hold it, and because it cannot go below one chunk. Pacing in the leaders was not built: their pauses would overlap at
random on a shared disk, and would cap each set's bandwidth in a cluster of any size.

The client instead spaces chunks by a multiple of their mean latency. Quiet, three runs of 2 s; alone, the p99 was 13.8,
11.1 and 14.2 ms:

| Interval | Publish p99, ms | Stream, MiB/s |
|---|---|---|
| Earlier build, no pacing | 51, 49, 34 | 336, 367, 420 |
| No pacing | 206, 44, 178 | 319, 524, 333 |
| 0.5 latencies | 27, 23, 23 | 252, 268, 281 |
| 1 latency | 29, 17, 18 | 167, 187, 186 |
| **1.5 latencies** | 16, 15, 13 | 144, 171, 169 |
| 2 latencies | 21, 12, 12 | 131, 153, 141 |

This is a real trade: the stream keeps about a third of its rate in that mix. The interval shrinks with the number of sets,
since a commit meets a chunk less often; that rule is reasoning, and was measured at four sets only. Each session paces
itself, so many streaming clients still fill a shared disk. Then only each leader's window of 2 MiB applies.

## When to pace

A comparison of commit latency with its value without a stream needs a reference, which a set that always has streams never
sees. The leader counts instead. The first rule asked for three small mutations for each chunk, which a closed loop of small
files, once slowed by the stream, might never reach. The rule is now one for each chunk. A copy of many 2 MiB files would then
pace itself, so replies for the first 8 MiB of a file do not count. The quiet figures above are from the first rule. With the
second, loaded, the p99 was 21 and 21 ms alone, and 28 and 37 ms beside a stream of 119 and 112 MiB/s.

## Freeing space

The outliers of 178 and 206 ms came about 20 s after the first streamed file was removed, when its space is freed. The disk is
mounted with `discard`. Beside one synced 4 KiB writer, loaded, two runs:

| Freeing 256 MiB | Duration, ms | Longest small write, ms |
|---|---|---|
| `unlink` | 60, 61 | 37, 38; only three finished |
| In steps of 16 MiB | 107, 119 | 11, 17 |
| In steps of 2 MiB | 382, 384 | 10, 14; p50 0.27, 0.63 |

The engine now punches 2 MiB at a time and pauses for four times as long. With a 768 MiB file truncated during 4 s of
publishes, loaded, alternating: p99 336, 390, 344 ms without it, and 35, 44, 38 ms with it.
