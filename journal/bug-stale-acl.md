# getxattr returned a replaced ACL

Found by a model that tested the caches independently: `caches/stale-acl-value`. The old ACL was still returned after 20 s.

**Cause.** The kernel keeps an ACL until the inode's next GETATTR or invalidation, and `getxattr` causes neither.

**Fix.** The mount invalidates the inode before each reply with an access or default ACL. The kernel then does not cache that reply.

**Cost.** One notification for each such reply. **Test.** The script, in `tests/faults`.
