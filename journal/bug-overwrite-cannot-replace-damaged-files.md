# `shoal cp --overwrite` could not replace damaged files

Found by a model that tested release 0.4.0 independently. After a revival, `shoal cp --snapshot NAME --overwrite` failed on a suspect file that had its source's size and time,
and on the name of a lost file. Those are the files that need the restore.

**Cause.** The copy reads an existing file to compare it, and passed on its `EIO`. So did the lookup of a name without an inode.

**Fix.** With `--overwrite`, `EIO` from the lookup or the comparison means that the destination differs. The comparison does not say which side has failed, and need not:
a source that cannot be read fails the copy that follows, before it replaces anything. The name of a lost directory still needs `rmdir` or `fsck --accept`, since the copy removes no directory.

**Test.** `overwrite-cannot-replace-damaged-files`.
