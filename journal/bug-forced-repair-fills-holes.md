# A forced repair filled small holes

Found by a model that tested file data independently. `shoal fsck --repair --force` of an undamaged volume raised a project's usage from 2.0 to 5.4 MiB, and the next write gave `EDQUOT`.
It was a regression of [the repair of old marks](bug-upgrade-keeps-old-marks.md). The repair of suspect files and `fsck --accept` had the same mistake.

**Cause.** The repair added every extent to the block map. A defragmentation joins extents across holes under 16 KiB, and stores zeros there.

**Fix.** The repair reads a chunk whose extents the map does not include, and adds only the blocks with a nonzero byte. The map's invariant needs no more.

**Costs.** One read of each such chunk. Written zeros whose blocks a revival has dropped from the map stay holes.
An unreadable chunk has all its extents mapped, so that it neither stops a recovery nor is skipped by a copy.

**Test.** `forced-repair-fills-holes`.
