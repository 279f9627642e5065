# `df -i` took its free inodes from a limit of bytes

Found by a model that compared the manual with the product. In a full project without a limit of files, `df -i` showed no free inode, although empty files and directories could be created.

**Cause.** `statfs` counts one free inode for each free block, and the project's free blocks had replaced the volume's by then.

**Fix.** The inode figures are taken before that.

**Test.** `project-commands`.
