# Bulk commands and other clients

## Problem

During `shoal rm -r` on one large set, other clients' publishes took 115 to 210 ms at the median, and 5 to 7 ms without it. The command kept 1,024 removals in flight, and every other request waited behind them.

## The limit

`LatencyLimiter` adapts the number of removals in flight on each set, so that they add 8 ms to their own least latency. It serves `shoal rm` and `shoal find --delete`.

One set beside 500 publishes a second, three alternating runs on a machine with a load average of 85 to 150. Each removed 16,000 files and 2,000 directories from 8 million:

| | Without the limit | With it |
|---|---|---|
| The publishes' median, ms | 164, 147, 164 | 74, 53, 61 |
| The removal beside them, s | 9.8, 10.0, 9.6 | 25.9, 29.2, 24.0 |
| The removal alone, s | 9.4, 11.3, 9.6 | 19.6, 17.0, 22.0 |

A target of 3 ms, on a smaller set and as busy a machine, lowered the median from 130 to 180 ms to mostly 22 to 33; alone they took 23 to 27. The removal took 2 to 4 times as long.
On an idle machine the median was 5 ms alone, and 66 and 82 without the limit. It was 11 at 3 ms and 18 at 8 ms, in one run that an earlier, aborted run had disturbed.

**Cost.** A removal that is limited by one set takes about twice as long even without other clients, because the command cannot see that there are none. A flag in the leader's replies would let it use the full window then.
That is not built. With over 128 sets the limit never applies to an even load, since each set may have 8 removals in flight.

## What failed

- The least latency ever seen is no base. After the round trip fell from 50 ms to 1 ms, the command's own queue kept the latency at 50 ms. A probe at the least limit now measures the base every 2 s.
- Operations that wait for a lease or a leader would hold their permits. After 100 ms without a start they stop counting.
- The same limit on the directories of `shoal find` gained nothing. On an idle machine the publishes' median was 18 and 25 ms without it, 25 and 41 at 3 ms, and 25 and 31 at 8 ms; `find` was slower too.
  A lookup waited only 3 ms more than alone without it. The leader already runs large scans in [slices](fairness.md). It was removed.

## Left as they are

| Work | Measured |
|---|---|
| `fsck --scrub` | On a busy machine the publishes' median was 20 to 33 ms during the scrub, and 23 to 27 alone. It was 45 during the scan before it |
| Moves | `MovePacer` already sleeps for as long as a batch took while the set is busy. A move of 916,000 files left the p99 of 300 publishes a second at 25 ms |

`fsck` scanned 32 sets and compared 64 at a time. It now works on all at once, with one page of at most 4 MiB in flight for each. Its one event loop still decodes every record. That was not measured on many sets.
