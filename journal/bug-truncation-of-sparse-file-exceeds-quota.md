# A truncation charged a file's holes

**Found by** a model that tested release 0.4.0 independently. While a file with 8,000 data ranges was truncated, other jobs got `EDQUOT` in a project that was 16% full.

**Cause.** A command changes at most 1,024 ranges. So a truncation first joins ranges, in commits of their own, and the usage counted the holes between them.

**Fix.** From command version 4, a truncation [joins no range](bug-interrupted-truncation-disables-quota.md). The first fix subtracted a count of the joined holes, which overwrites made inexact.

**Limit.** A write that joins ranges still charges the holes, which it is about to fill.

**Tests.** `truncation-of-sparse-file-exceeds-quota` and `BlockMapTest.UnfinishedTruncationCountsNoHoleAndEveryWrite`.
