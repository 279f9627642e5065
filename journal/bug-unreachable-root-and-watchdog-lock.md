# Two open bugs in how own threads reach and lock a file

A model that tested the mount independently found both. No fix has been built.

| Test | How it shows | Cause | Options considered |
|---|---|---|---|
| `unprivileged-mount-of-private-project-fails` | If the mount's own user may not search its root, other users get `ESTALE` after a remote `chmod`, `EBUSY` after a remote truncation, and `SIGBUS` in a writable mapping | Own threads reach a file by a private name in the root, and the kernel checks their permission | Hold the private directory from the start, which needs a detached mount so that `umount` still works. A searchable mode in a later GETATTR of the root would give every user that right meanwhile |
| `watchdog-lock-blocks-exit-on-old-kernel` | On Linux 6.12, a process with a file open for writing cannot close it or exit while its set is down | After the watch has expired, the watchdog holds the inode's lock to block appends, and that kernel's `close` takes the lock | A running mount could answer the watchdog at once. An append that then takes an outdated size could only fail with `EBUSY`, where it now waits and succeeds |
