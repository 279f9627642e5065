# With the option `sync`, closing the barrier's sentinel failed `syncfs`

Found by a model that tested the mount independently.

**How it showed.** A mount had the option `sync` and used the barrier. A file had been open with `O_RDWR`, and any file system was then mounted on the host.
The next `syncfs` gave `EIO`, although no write was lost. Release 0.4.0 has this bug.

**Cause.** With `sync`, the [sentinel](syncfs.md) is a bad inode. Any change of the mount table closed it, in case it was the last reference to the file system.
The removal of its mapping calls `write_inode_now`, and records the result for `syncfs`. That call fails for a bad inode that is still dirty.

**Fix.** A bad sentinel stays open while the mount table lists the file system, since it is then not the last reference. Other sentinels are closed as before.

**Cost.** Such a mount reads the mount table after each change while its barrier is armed.

**Test.** `mount/mount-table-change-fails-syncfs` and its variant `root` fail without the fix.

**Still open.** The sentinel must be closed after a lazy unmount, which the variant `unmounted` shows. By reading, it is also closed after each last writable handle
if the mount has neither `CAP_SYS_ADMIN` nor user namespaces. Two ways to clean it first were rejected on paper:

| Way | Defect |
|---|---|
| `fallocate`, as for the report of an error | A bad inode cannot be reopened, and a writable descriptor that stays open makes `remount,ro` fail |
| `syncfs` by an own thread | It marks a real error as seen, so a descriptor that is opened later would miss it |
