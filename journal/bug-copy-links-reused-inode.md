# `shoal cp` linked a file to the copy of a removed one

Found by a model that tested the library and the tree commands independently: `reused-inode-number-links-wrong-file`. New files on ext4 got the
content of removed files.

**Cause.** The device and the inode number identified an inode for the whole run.

**Fix.** The key includes the birth time, or the change time where there is none. A further link of an inode whose size or modification time has
changed is an error.

**Cost.** Without birth times, an inode whose change time moves between the visits of two links is copied twice.

**Tests.** The fault test.
