# A truncation charged a file's holes

**Found by** a model that tested release 0.4.0 independently. While a file with 8,000 data ranges was truncated, other jobs got `EDQUOT` in a project that was 16% full.

**Cause.** A command changes at most 1,024 ranges. So a truncation first joins ranges, in commits of their own, and the usage counted the holes between them.

**Fix.** `BlockMap.joined_hole_block_count` counts those holes, and both the usage and `st_blocks` subtract it. Each write or removal of a mapped block lowers the count,
since that block may be such a hole. The count is therefore never too high, also after an abandoned truncation. Only command version 4 raises it.

**Rejected, by reasoning.** Setting the size first leaves ranges beyond it, which every later growth would have to wait for.

**Limits.** A write that joins ranges still charges the holes, which it is about to fill. After an abandoned truncation, `SEEK_HOLE` reports the joined holes as data,
and [overwrites charge them](bug-interrupted-truncation-disables-quota.md) step by step.

**Tests.** `truncation-of-sparse-file-exceeds-quota` and `BlockMapTest.UnfinishedTruncationCountsNoHoleAndEveryWrite`.
