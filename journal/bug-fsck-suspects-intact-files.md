# After a revival, `fsck` reports some intact files

Found by a model that tested the operator's tools independently: `fsck-condemns-intact-files`. 4 of 150 files with random holes and truncations were reported
as having lost data, and the manual said to remove them.

**Cause.** A hole or truncation that covers a part of a block leaves the block in the block map, even if it removes every byte that the block had.
`ContentCheck` expects each chunk to end in or after its last mapped block.

**Open.** No fix in `fsck` is possible: the inode and the chunks of that file equal those of a file whose last write the survivor missed. Ignoring the last
block would call such a loss clean. A fix needs each chunk record to keep its former end, which changes how the log is applied, and would not help
stored files. That was not built.

The message now says that data may be lost, and the manual says to check the file. Setting an intact file's times ends the report.

**Test.** `operator/fsck-suspects-intact-files`, which is expected to fail, and also checks that remedy.
