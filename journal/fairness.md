# Fairness between listings and small requests

## Problem

With 0.2.1, 1,500 listings of 100,000 files caused 11 elections. Admission has since bounded the pages in progress, but it counts
bytes: 128 pages fit a budget of 32 MiB, and they all ran in one iteration of the event loop.

## Options

| Option | Verdict |
|---|---|
| Listings on other threads | Not built. A page depends on intents and write buffers that belong to the event loop |
| A fair queue for all requests | Not built. Short iterations would shrink the batches that the peak rate depends on |
| **Slices for scans only, with a pause while small requests arrive** | Other requests take no new path |
| **Pages of 512 entries under contention** | Its own gain is within the noise below |

## Result

Two sets on tmpfs, and one client that publishes a file at a time. One run each, on a busy machine. Its p50 and p99 are in ms:

| Beside the publisher | Before, load average 62 | Slices, 40 | And small pages, 120 |
|---|---|---|---|
| Nothing | 0.4, 1.7 | 0.5, 5.1 | 0.3, 2.0 |
| 8 listers | 26, 61 | 0.9, 14 | 1.0, 9.7 |
| 1,500 listers | 980, with 3 publishes in all | 0.8, 12 | 0.9, 9.6 |
| 256 lookups at a time on one connection | 0.7, 2.5 | 0.5, 4.8 | 0.5, 3.9 |
| 256 publishes at a time on one connection | 1.1, 9.3 | 0.8, 9.1 | 1.2, 12 |
| Listings a second of the 8 listers | 33 | 16 | 18 |

No leader was deposed in any run. The last had one handover for saturation beside the 8 listers.
The target, a p99 within three times, was met in the second run and missed in the third. A greedy publisher is not scheduled at all.
The listers pay with half of their rate.

## Overload: not solved

One set, `shoal bench publish` for 6 s, load average 52 to 92, before these changes:

| Clients | Publishes finished in each second |
|---|---|
| 500, closed loop | 4,583, 4,894, 4,169, 4,085, 4,203, 4,463 |
| 4,000, offering 150,000 a second | 1,065, 4,493, 3,848, 4,125, 3,708, 3,627 |
| 30,000 internal sessions, offering the same | 0, 22, 2,397, 4,195, 10,288, 9,607 |

The second row is 79% of the first, and 90% without its first second. A publish has three steps, and each waits behind the first
steps of all later publishes. Serving started publishes first might recover that, and is not built. In the third row, a fifth of
the leader's requests were probes.
