# A member of an unmapped owning group got the rights of others

A model that tested the system independently saw this once, on a mount in a user namespace. The kernel has no valid gid for such a file, so no caller matches its group.

| Case | State |
|---|---|
| The ACL also has unmapped entries | Fixed. It gave `EINVAL` until those entries were hidden from permission checks, so it was a regression. The owning group's entry now restricts every caller with an unmapped group, as the hidden entries do |
| No such ACL, or a mask of 0 | Open, and as old as the mount. The kernel decides from the mode or the complete ACL. The mount sees every unmapped group as the overflow id, so a check of its own would also refuse callers that may read today |

**Tests.** `access/unmapped-owning-group-is-ignored`, and `.mode`, which is expected to fail.
