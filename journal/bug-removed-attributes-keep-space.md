# A set stayed full after its extended attributes were removed

**Found by** a model that tested the core independently.

**How it showed.** In `storage/removed-attributes-keep-space` a set with only empty files refused 20 MiB, 60 s after the removal of 101 MiB of attributes.

**Cause.** A nearly full server compacted its index only if 1/32 of the entries were tombstones. The removal of an attribute overwrites the inode's record.
The count also missed a few large values among many small ones, whether they were overwritten or removed.

**Fix.** Every entry above the last level counts. Fewer than 1/32 are compacted too, once their table has an age that is proportional to the index's size.
Both figures come from the tables' metadata, so they survive a restart.

**Cost.** A nearly full server whose index keeps changing rewrites it at about 4 MiB/s, or at up to 32 entries for each change.

**Open, from reading.** An overwritten value that a snapshot needs during the compaction stays in the last level until a later change overlaps its table.

**Tests.** That script, and `CompactionControlTest.FreesLargeValuesOfASmallFractionOfTheKeys`.
