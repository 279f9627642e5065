# An abandoned truncation disabled a file's quota (partly open)

Found by a model that tested [the truncation of sparse files](bug-truncation-of-sparse-file-exceeds-quota.md) independently. An `ftruncate` of a file with over 1,024 ranges timed out in an outage.
Writes to its holes then took the project to 44 MiB with a limit of 8 MiB, and each overwrite added to the usage.

**Cause.** The truncation had committed joined ranges. A write to a mapped block was charged while `joined_hole_block_count` was positive, but admitted as if it added nothing.

**Fix.** The admission uses the number that the write will be charged (`count_added_data_blocks`), so the limit holds.

**Open.** The map no longer tells a joined hole from data. An overwrite is therefore charged, and can give `EDQUOT`, until the charges reach the size of the joined holes or the file is truncated.
Finishing the truncation later, as the finder proposed, would let a call take effect after its timeout. An exact count needs a truncation that sets the size first and removes the ranges afterwards,
which changes the format. That has not been tried.

**Tests.** `interrupted-truncation-disables-quota`. Its variant `overwrite` is expected to fail.
