# Chunk rewrites reserved nothing, and partly dead blobs were never freed

A model that tested the storage layer independently found three scripts.

| Script | How it showed | Cause |
|---|---|---|
| `defragmentation-overfills-disk` | 1.6 MB of strided writes stopped the set for good | A defragmentation logged up to 1 MiB without a reservation |
| `defragmentation-burst-deposes-leaders` | Elections, and unbounded memory | Any number of them ran at once |
| `partial-blob-space-never-freed` | 472 KiB of data took 118 MiB | One remaining byte kept its whole blob |

`ChunkRewriter` now runs at most four rewrites at a time, each with a reservation. A write whose defragmentation does not fit gets `ENOSPC`.
A hole that splits no extent needs none. The leader also rewrites a chunk once its dead bytes reach 4 KiB and 1/8 of its live bytes.
The candidates are hints in memory, and a sweep of a nearly full set finds the others. From command version 2 on, the payload omits the holes that remain.

Cost: up to 8 copied bytes for each freed one, and a write of a few bytes can need 1 MiB. Throughput was not measured.

Tests: the three fault tests, and the scenarios `partial-removals` and `defragmentation-of-full-volume`.
