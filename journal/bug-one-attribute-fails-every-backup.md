# One large attribute fails every backup (open)

Found by a model that tested the operator's tools independently. With an attribute of 5,000 bytes and a backup on ext4, or a link target of 1,200 bytes and one on XFS, every run exits with 23 and keeps the last backup.

**Cause.** The volume's limits exceed those of the backup's file system, and the script replaces `tree` only with a whole copy.

**Not fixed.** The error is clear. Accepting rsync's partial result would also replace the last good copy of an unreadable file with nothing, and storing such files elsewhere needs another restore procedure.

**Tests.** `one-attribute-fails-every-backup` and its variant `xfs` are expected failures.
