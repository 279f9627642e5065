# `shoal cp` filled the holes of a mapped file

Found by a model that tested the operator's tools independently. The copy of a mapped file with one block of data had 64 MiB, or gave `EDQUOT`.

**Cause.** A file with writable pages reports no holes, since a mount may have stored to them.

**Fix.** The copy of such a file omits each block of zeros. The reader still returns those blocks, so that a signal stops the copy of a large hole.

**Cost.** The copy still reads the holes, and turns written blocks of zeros into holes.

**Test.** `copy-fills-holes-of-mapped-file`.

## Snapshots

A model that tested file data independently found the same in `shoal cp --snapshot`: 1 MiB instead of 4 KiB, for a file that was mapped at the snapshot.
The snapshot's inode had kept `has_writable_pages`. A snapshot has no unsaved stores, so its reader now clears that flag, which also corrects `st_blocks` and `SEEK_HOLE` in its mount.

**Test.** `snapshot-copy-fills-holes-of-mapped-file`.
