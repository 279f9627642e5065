# After a revival, `fsck` reports some intact files

Found by a model that tested the operator's tools independently: `fsck-condemns-intact-files`. 4 of 150 files with random holes and truncations were reported
as having lost data, and the manual said to remove them.

**Cause.** A hole or truncation that covers a part of a block leaves the block in the block map, even if it removes every byte that the block had.
`ContentCheck` expects each chunk to end in or after its last mapped block.

**Open.** No fix in `fsck` is possible: the inode and the chunks of that file equal those of a file whose last write the survivor missed. Ignoring the last
block would call such a loss clean.

| Rejected by reasoning, and not built | Why |
|---|---|
| Each chunk record keeps its former end | It would hide a lost write to the emptied block, which is reported today. It also does not help stored files |
| Remove the emptied block from the block map | A truncation commits at the inode, which does not know the chunk's extents. It needs a new exchange between the sets, and a block that it removes wrongly hides data from `SEEK_DATA` |
| Skip the files that last changed before the survivor's last command | Later intact files are still reported. It would also hide the outdated chunks of a move that the revived set has adopted |

The message now says that data may be lost, and the manual says to check the file. Setting an intact file's times ends the report.

**Test.** `operator/fsck-suspects-intact-files`, which is expected to fail, and also checks that remedy.
The scenario `fsck-after-lost-write-to-emptied-block` has the damaged file that a fix must still report.

**A second trigger, not tried.** Another such model found that a write into a hole that times out has the same effect, because its blocks enter the block map before their
data is stored. `fsck` now waits for such a write to expire and remembers a drained set's revival, so it shows this sooner and for longer. `operator/fsck-suspects-timed-out-write` is expected to fail.
