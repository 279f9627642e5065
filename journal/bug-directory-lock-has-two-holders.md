# Open: a directory's lock, and other kernel objects, act within one mount

K70 and K86, found by reading the kernel's source. Two mounts both get the exclusive `flock` of a directory. An `inotify` watch, a lease and a FIFO miss another mount's calls.

**Cause.** The kernel sends the mount no request for any of these calls ([kernel-limits.md](kernel-limits.md)). `fuse_dir_operations` has neither `flock` nor `lock`.

**Why no fix is possible in the mount.** It can neither forward nor refuse a call that it never receives. `/proc/locks` shows a directory's lock only after it is granted.
The only earlier request is OPENDIR, and excluding other mounts from that would block every shared listing. A fix needs a change of the kernel.

**Tests.** `directory-lock-has-two-holders` and `kernel-objects-ignore-other-mounts`, which are expected to fail.
