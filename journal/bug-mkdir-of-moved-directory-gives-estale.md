# `mkdir` of a moved directory's name gave ESTALE

Found by a model that tested the mount independently, with its script `matrix`: about 1% of such calls gave `ESTALE`, not `EEXIST`, while the mount renamed files.

**Cause.** The kernel fails a lookup that must move a dentry if a lock is busy. The mount [relied on one repetition](bug-lookup-fails-after-directory-moves.md),
but `do_mkdirat`, `do_mknodat`, `do_symlinkat` and `do_linkat` return the error of `filename_create` without one.

**Fix.** These calls get a temporary node at their first attempt, as renames do.

**Limit.** The error remains with mounts below the directory, for a caller that the mount may not trace, and for `bind` of a socket.

**Test.** `mount/mkdir-of-moved-directory-gives-estale` holds the old parent's lock. All four calls failed before the fix.
