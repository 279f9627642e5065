# `overwrite-cannot-replace-damaged-files` (open)

Found by a model that tested release 0.4.0 independently. After a revival, `shoal cp --snapshot NAME --overwrite` cannot restore the damaged files. It fails on a suspect
file that has its source's size and time, and on the name of a lost file. Those are the files that need the restore.

**Promises:** docs/recovery.md, step 6 of a revival: damaged files "give `EIO` until you replace, remove or accept them". docs/tree-commands.md: with `--overwrite`, a
file that does not match "is replaced atomically". docs/snapshots.md: "To restore in place, give the same path twice".

**Trigger:** the survivor has missed an overwrite of a large file, so its inode is back at the snapshot's size and time. It has also missed a replacement by rename, so
that name has no inode.

**Cause, from reading:** CopyVisitor::matches_source in src/tools/tree/tree_copy.cc reads the destination to compare it, and passes on its EIO; only kAccessDenied counts
as a mismatch. CopyVisitor::find_existing_file passes on the EIO of a dangling name.

**Proposed fix:** under ExistingFilePolicy::kOverwrite, let a suspect destination and a dangling name count as different files.

With --control, `fsck --accept` precedes the copy. Repeated 3 of 3, control 0 of 2.

**State.** No fix has been tried. The script is the test, and is expected to fail.
