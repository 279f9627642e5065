# One long path failed every backup

Found by a model that tested the operator's tools independently. Any user can create a path of over 4,096 bytes. The script then exited with 123 every night, and kept the last backup.

**Cause.** `rm`, `cp` and rsync take whole paths.

**Fix.** While the snapshot has a path of 3,800 bytes, the script copies it with `shoal cp`, which uses descriptors. That omits partial files, so the next run applies no diff.

**Rejected.** Copying only the deep trees that way would separate their hard links from those elsewhere.

**Cost.** Such a run copies the whole project, and needs space for it beside the last backup. Every full run lists the snapshot once more.

**Test.** `long-path-fails-every-backup`.
