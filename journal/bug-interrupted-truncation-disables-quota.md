# An abandoned truncation disabled a file's quota

Found by a model that tested [the truncation of sparse files](bug-truncation-of-sparse-file-exceeds-quota.md) independently. An `ftruncate` of a file with over 1,024 ranges timed out in an outage.
Writes to its holes then took the project to 44 MiB with a limit of 8 MiB, and each overwrite added to the usage.

**Cause.** The truncation had committed joined ranges. A write to a mapped block was charged while `joined_hole_block_count` was positive, but admitted as if it added nothing.

**First fix.** The admission used the number that the write would be charged, so the limit held. But the map no longer told a joined hole from data,
so overwrites were charged and could give `EDQUOT` (the variant `overwrite`).

**Fix.** A truncation joins no range. Its first commands only count the ranges that stay, 1,024 at a time, and writes keep that count current. The last one sets the size and the count,
and marks all later records as stale, which hides them. The next write removes those, 1,024 in a command, before it adds a block. So does the file's removal.
An abandoned truncation therefore changes nothing visible, and one to a small size takes one command.

**Rejected, by reasoning.** Finishing the truncation later would let a call take effect after its timeout. Packing the joined holes into the record needs records without a bound on their size.

**Costs.** The first write after such a truncation takes the commits that the truncation took. Until then the stale records stay in the index, at about 30 bytes each.
The single count of the first version let [concurrent truncations stall](bug-concurrent-truncations-never-finish.md).

**Tests.** `interrupted-truncation-disables-quota`, which now includes the overwrites. It truncates in the middle of twice as many ranges, since a truncation to 0 can no longer stop halfway.
`BlockMapTest` has the steps.

`truncated-sparse-file-keeps-ranges` grows such a file in each way.
