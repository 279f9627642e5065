# A rename used a moved directory's old parent

Found by a model that tested histories independently: `history/rename-through-symlink-uses-old-parent`, which replaced an unrelated file, and
`history/rename-refused-by-stale-ancestry`, which gave `EINVAL` and `ENOTEMPTY`.

**Cause.** A renaming thread's GETATTR skipped the move of the dentry unless a path string had `..`. That missed symbolic links, and the kernel's own test of ancestry.

**Fix.** The paths are no longer read. Every GETATTR of a path walk waits for the move. Only the permission checks after a rename's last lookup skip a
move that the rename mutex blocks. If a LOOKUP follows them, they began another path, and `ESTALE` restarts that call. A rename that finds a directory
under a new parent gets a temporary node, because the kernel moves no dentry under that mutex.

**Cost.** Such a rename waits for the move, or 50 ms under the mutex.

**Tests.** `DirectoryMoveTest.RenameThroughASymbolicLinkUsesTheNewParent` and `LookupHistory.SkippedMoveRestartsOnlyACallThatResolvesAPathAfterIt`.
