# link of an existing file gave ENOENT

Found by a model that tested the clients independently (`link-of-existing-file-gives-enoent.py`): a process linked and unlinked a second name while two
mounts appended.

**Cause.** `vfs_link` refuses an inode whose `i_nlink` is 0, and the kernel decrements that count after UNLINK or RENAME. The count was already 1 if a
reply had overtaken the decrement, or if the kernel had discarded the replies since another mount's link. It also discarded the LOOKUP reply of `link`.

**Fix.** `LinkCountGuard` keeps the kernel from applying the new count before its decrement. After the removal, a `link` call waits until
an own thread has read a count other than 0 from the kernel's inode.

**Cost.** One GETATTR for that `link`, or for lookups of that file by untraceable callers until one refresh has followed the decrement.

**Test.** `mount/link-of-existing-file-gives-enoent` and its variant `rename` force the discarded replies. The finder's script, which also has the
overtaking reply, passed with 3,949 links.

**Open.** The refresh needs a path to the file, and waits 5 s at most, or [50 ms for an untraceable caller](bug-link-in-root-stalls-mount.md). After another mount's link, a failed
refresh can still leave the count at 0. `mount/link-of-unreachable-file-gives-enoent` is the expected failure, on a mount without a path.
