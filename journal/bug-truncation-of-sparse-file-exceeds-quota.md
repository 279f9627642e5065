# `truncation-of-sparse-file-exceeds-quota` (open)

Found by a model that tested release 0.4.0 independently. A project uses 32 MiB of 200 MiB, in a sparse file with one block in each of 8,000 chunks. The file is truncated
while other jobs publish files of one byte, which must all succeed. With --control, the same blocks are contiguous.

**Promise:** docs/projects.md: "Holes [...] count nothing", and only "a call that would take the usage above a limit fails with `EDQUOT`".

**Trigger:** plain use. A truncation, as by O_TRUNC, of a file with at least 1,024 data ranges, such as a disk image.

**Effect:** during the truncation the project's usage includes the file's holes, and other jobs' creates and writes fail with EDQUOT in a project that is 16% full.
journal/specifications/posix.md admits such blocks only after an abandoned truncation.

**Cause, from reading:** limit_range_count (src/state/namespace/block_map.cc) shortens the block map by joining 1,024 ranges into one, in a commit of its own. That maps
the holes between them, and put_inode charges them through get_charged_usage.

**Proposed fix:** keep the number of blocks that were mapped only by joining in the BlockMap, and subtract it in get_charged_usage. Or set the size first, and remove the
ranges beyond it in later commits, as remove_block_ranges does for a freed file.

**Other places:** reserve_chunks calls limit_range_count too. st_blocks, SEEK_HOLE, df and `shoal project usage` use the same map.

**Repeated:** 3 of 3, control 0 of 2.

**State.** No fix has been tried. The script is the test, and is expected to fail.
