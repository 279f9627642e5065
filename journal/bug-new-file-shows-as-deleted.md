# /proc shows a new file as deleted

Found by a mount test, `DescriptorKeepsItsPathBesideAThreadThatPollsForTheName`, in 9 of 220 runs of 100 creations under load. Only the link in `/proc` is wrong.

**Cause.** `fuse_dentry_revalidate` declares a negative dentry invalid without a request, and `lookup_fast` then calls `d_invalidate` without a lock.
If a creation ends between the two, that unhashes the new file's dentry. In five traced failures, every LOOKUP after the MKNOD had returned the right node.

**Attempt.** CREATE was not refused if `/proc` still showed its caller as running. The mount now waits for the caller's system call, also where it
needs `O_EXCL`. But no failure was in a mount's first creation, and no test could provoke that case.

**Open.** The mount sees neither step, and no reply or notification hashes an existing file's dentry again. A timeout on the negative dentry would prevent the
invalidation, but would give `ENOENT` after other clients have seen the file.

**Tests.** The mount test demanded what the kernel does not give, so `mount/new-file-shows-as-deleted` replaces it. That forces the overlap which the
mount can handle, and fails if the mount accepts CREATE. Its variant `polling` keeps the old workload as an expected failure.
