# `SIGTERM` leaves a mount whose path has changed

Found by a model that tested the mount independently. It is open, and release 0.4.0 has it.

**How it shows.** A local directory above the mount point is renamed. After `SIGTERM` the process exits with 0, but the mount stays, and calls give `ENOTCONN`.

**Cause.** `unmount_fuse_session` tries only the initial path.

**No fix was tried.** `open_mount_root` would also find bind mounts, which must stay, so that their users get errors instead of the directory below.
A fix must identify the original mount, and pass its new path to `fusermount3` without [detaching a successor](bug-exit-unmounts-successor.md).

**Test.** `mount/sigterm-leaves-moved-mount`, an expected failure.
