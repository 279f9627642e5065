# Permitted calls failed in user namespaces

Found by a model that tested permissions independently. Both scripts are the tests, in `tests/faults`.

| Script | Cause | Fix |
|---|---|---|
| `access/capabilities-ignored-after-remote-chown` | After a change of the owner, the mount repeats the kernel's check. It honoured only the capabilities of uid 0 | The kernel's check stands if the caller has the capabilities, and its namespace maps the new owner and group |
| `access/unmapped-acl-entry-gives-einval` | `posix_acl_from_xattr` refuses an ACL with an id that the mount's namespace does not map | A permission check gets the ACL without those entries |

An unmapped supplementary group of the caller could match a removed entry. Such a caller gets only the rights of others that all those entries also grant.

**Limit.** `getxattr` of or below such an inode still gives `EINVAL`, because `setfacl` would store the shortened ACL. So do the calls of a caller that the mount may not trace.

**Cost.** Reads of `/proc`, in these cases only.
