# A member of an unmapped owning group got the rights of others

A model that tested the system independently saw this once, on a mount in a user namespace. The kernel has no valid gid for such a file, so no caller matches its group.

| Case | State |
|---|---|
| The ACL also has unmapped entries | Fixed. It gave `EINVAL` until those entries were hidden from permission checks, so it was a regression. The owning group's entry now restricts every caller with an unmapped group, as the hidden entries do |
| No such ACL, or a mask of 0 | Fixed. It was as old as the mount. For an inode with an unmapped group, the mount repeats the check for a member, in the requests that it checks under root squash. The kernel refuses all writes to such an inode |

**Cost.** The mount sees every unmapped group as the overflow id. So a caller with any unmapped group, or outside the mount's PID namespace, has only the rights
that both the group and others have. That differs only for modes such as 0604. Each check of such an inode reads `/proc`.

**Open.** `access`, `chdir` and the open of a FIFO send only a GETATTR, so they are checked only if the mount may trace the caller.
Only the FIFO is always checked for user id 0. `access/untraceable-access-ignores-unmapped-group` is the expected failure.

**Open.** A member also resolves `directory/.` and `directory/..` without search permission, as another independent model saw. The mount checks search permission in a LOOKUP, and
the kernel sends none for these names. Their GETATTR equals that of a permitted `stat directory`, so a fix would have to resolve the paths of every call from the caller's
memory. That was not tried. `access/dot-ignores-unmapped-group` is the expected failure.

**Tests.** `access/unmapped-owning-group-is-ignored` and `.mode`.
