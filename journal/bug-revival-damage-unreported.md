# `fsck` missed files that a revival had damaged, and dangling names could not be removed

**Found by** a model that tested the operator's tools independently.

**How it showed.** In `operator/revival-fsck-clean` files had zeroed chunks and refused writes while `fsck` was clean. The unlink of a dangling name, or a publish over it,
ended only at the request timeout (a lead, fixed).

**Cause.** `fsck` took a missing chunk for a hole and ignored data epochs. A client took a missing inode as a sign that the name had changed, and tried again.

**Fix.** `fsck` compares chunks with the inode's epoch, size and block map, and prints the path of every affected file. A removal goes on without the inode,
since its commit checks the name.

**Cost.** After a revival, `fsck` needs a second scan for older files over 1 MiB. The test of its limit of 1,000 listed faults now uses inodes without a name, and
the former test expects every named file to be listed.

**Tests.** The scenarios `fsck-after-lost-content` and `removal-of-dangling-names`.

**K3.** The rollback is the loss that the administrator accepts. Its names are now reported and removable. Still open: no command frees an inode without
a name or the entries of a lost directory. A mount answers the lookup of an `unlink` or `rmdir` from the entry alone
(`operator/mount-removes-dangling-names`). That needs permission to read the caller's system call.
