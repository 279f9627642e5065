# An exiting mount unmounted its successor

Found by a model that tested the mount independently: `sigterm-unmounts-other-mount`. After `umount --lazy` and a new mount at the same path, `SIGTERM` to the old process detached the new one.
Jobs then wrote and synced their results in the local directory below, without an error.

**Cause.** While the connection is alive, libfuse unmounts whatever is at the initial path. The forced unmount without a watchdog, and the mount of a snapshot, did the same.

**Fix.** All three call `unmount_fuse_session`. It opens the path with `O_PATH`, checks the device number and then that the connection is alive, and unmounts through the descriptor.
It leaves the file system's other paths, such as a container's bind mount: their users get `ENOTCONN`, not an empty local directory.

**Failed attempt.** The first version compared the device with `statx` on the path, and then let libfuse unmount. A second model broke it twice.

| Find | Cause |
|---|---|
| `snapshot-sigterm-unmounts-other-mount` | The snapshot's session had its own copy of the code |
| An automounted volume was mounted again after every unmount | Unlike `stat`, `statx` triggers an automount. The path is now resolved only while the connection is alive, and `O_PATH` triggers none |

**Cost.** libfuse frees its copy of the path only in its own unmount, so the leak checker has a suppression for those few bytes at the exit.

## Without `CAP_SYS_ADMIN`

Such a mount needs `fusermount3`, which takes only a path. A successor that appeared between the check and that program's call was still unmounted.
`unprivileged-exit-unmounts-successor` forces that with a wrapper that delays the program, and failed without the fix.

**Fix.** The exiting mount takes a lock, repeats its check, and keeps the lock until `fusermount3` has ended. A new mount waits for it after finding the path vacant (`unmount_lock.h`).
After 10 s it fails, unless it is root's: any user can take the lock, and `fusermount3` refuses to unmount another user's mount.

| Rejected | Why |
|---|---|
| A lock on the parent directory only (the first version) | It had no effect if the user may only search that directory (the variant `unreadable-parent`) |
| No unmount without the capability | Every restart would need an `umount` first |
| `flock` on the covered directory | `flock DIRECTORY shoal mount DIRECTORY` would block, and a directory that is removed and created again has another lock |

**Not fixed.** A successor that is not ShoalFS waits for no lock, and `fusermount3` cannot name one mount. The variant `foreign` is expected to fail.
