# A backup on XFS lost ACLs

Found by a model that tested the operator's tools independently. The script exited with 0, but files below a default ACL and each directory that a later run visited had no ACL in `tree`.
The mask became the group's permissions, so a restore also granted access.

**Cause.** XFS also lists each ACL to root as `trusted.SGI_ACL_FILE` or `trusted.SGI_ACL_DEFAULT`. rsync removed that attribute, which the source lacks, and with it the ACL.

**Fix.** rsync ignores those names. Any such filter replaces its own rule for `system.*`, so the script repeats that. Both patterns are anchored: otherwise they match the end of a name such as `user.a/system.b`.
The first run after the upgrade is a full one, which repairs a backup of release 0.4.0.

**Test.** `backup-on-xfs-loses-acls`, which also restores the tree.
