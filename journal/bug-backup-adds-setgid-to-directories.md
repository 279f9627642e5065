# An incremental backup added the setgid bit

Found by a model that tested file data independently. In a backup directory with the setgid bit, each incremental run gave that bit to the unchanged directories of `tree`.

**Cause.** The directories that `cp --archive --link` created inherited the bit, and `cp` did not clear it. rsync corrects only changed directories.

**Fix.** The script creates `next` without the bit, and copies into it. The operator's directory keeps its mode.

**Test.** `backup-adds-setgid-to-directories`.
