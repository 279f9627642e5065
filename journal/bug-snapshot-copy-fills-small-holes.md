# A restore filled small holes

Found by a model that tested release 0.4.0 independently: `snapshot-copy-fills-small-holes`. The copy stored twice the bytes of its source.

**Cause.** The copy took a chunk's extents for its data. A defragmentation joins extents across holes under 16 KiB, and only the block map, which has no versions, keeps those.

**Fix.** The copy of a file that has holes omits every 4 KiB block of zeros.

**Rejected.** Omitting only runs of zeros under 16 KiB. A hole beside written zeros would still be filled.

**Cost.** Written zeros of a sparse file become holes too, as with `cp --sparse=auto`. A file without holes is copied as before.
