# `shoal cp --overwrite` succeeded and left an unequal copy

Found by a model that tested writes independently. Two names stayed one inode after their sources had become separate, equal files,
so a write to one changed the other. A directory kept a `user` attribute that its source had lost.

**Cause.** One destination inode could match several source inodes, and a directory's attributes were only ever set.

**Fix.** A destination inode is kept for one source inode only. For any other, `--overwrite` replaces the name and `--resume` reports it.
A directory loses the `user` attributes that its source lacks, with any option, as it loses such an ACL.

**Cost.** A 16-byte set entry for each skipped inode with several links, and one more read of attributes for each directory.

**Test.** `tests/faults/library/overwrite-leaves-unequal-copy.py`.
