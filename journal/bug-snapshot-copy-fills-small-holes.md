# `snapshot-copy-fills-small-holes` (open)

Found by a model that tested release 0.4.0 independently. A sparse file gets many small writes, so that its chunk is defragmented. It still has its holes. Its copy from a
snapshot has none, and so counts twice as much towards the quota. With --control, the file gets too few writes for a defragmentation.

**Promise:** docs/snapshots.md, "What a snapshot holds": "`shoal cp` keeps all holes".

**Trigger:** a hole under 16 KiB in a chunk that has had more than 128 extents.

**Cause, from reading:** SnapshotExtentReader (src/tools/tree/snapshot_source.cc) takes the chunk's extents for its data, because block maps have no versions. A
defragmentation (get_rewritten_ranges in src/state/namespace/extents.cc) joins extents across small holes, and leaves the block map as it is.

**Proposed fix:** if the inode has holes, omit the 4 KiB blocks that hold only zeros.

**Same mistake:** none found.

**Repeated:** 3 of 3, control 0 of 2.

**State.** No fix has been tried. The script is the test, and is expected to fail.
