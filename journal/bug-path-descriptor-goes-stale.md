# A removed file that only an `O_PATH` descriptor holds gives `ESTALE`

Open. Found by a model that tested the mount independently. `mount/path-descriptor-goes-stale` is expected to fail.

**Cause.** The kernel sends no OPEN for `O_PATH`, so the mount has no handle, and the servers free the file. Only a missing FORGET shows the descriptor.

**Attempts.** Both prototypes covered only an `unlink` of the last name on the descriptor's own mount, and ran on Linux 7.3.

| Attempt | Result |
|---|---|
| Hold a handle from the UNLINK until the FORGET | It leaks space. A file that another mount has renamed keeps an unused dentry of its old name, which withholds the FORGET. Two such files still took their 12 MiB after 90 s. Without the change they were freed within 16 s |
| Also send `FUSE_NOTIFY_PRUNE` for the node every second, which drops unused dentries | The test passed, and both files were freed within 16 s |

The second was not kept. Linux 6.1 and 6.12 lack that notification, and a removal on another mount would still give `ESTALE`. It also makes free space depend
on every reference to a kernel inode and on exact lookup counts, so any surplus would keep a file until the unmount. That was not shown to be impossible.

**Next step.** Where the kernel can prune, the mount could do so when the leader asks whether it has a removed file open, and answer yes while the node
remains. That would also cover a remote removal, if the leader asks that mount.
