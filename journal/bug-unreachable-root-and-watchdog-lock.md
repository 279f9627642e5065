# Two bugs in how own threads reach and lock a file

A model that tested the mount independently found both. The first is open, and the second is fixed except for appenders.

| Test | How it shows | Cause | Options considered |
|---|---|---|---|
| `unprivileged-mount-of-private-project-fails` | If the mount's own user may not search its root, other users get `ESTALE` after a remote `chmod`, `EBUSY` after a remote truncation, and `SIGBUS` in a writable mapping | Own threads reach a file by a private name in the root, and the kernel checks their permission | Hold the private directory from the start, which needs a detached mount so that `umount` still works. A searchable mode in a later GETATTR of the root would give every user that right meanwhile |
| `watchdog-lock-blocks-exit-on-old-kernel` | On Linux 6.12, a process with a file open for writing cannot close it or exit while its set is down | After the watch has expired, the watchdog holds the inode's lock to block appends, and that kernel's `close` takes the lock | A running mount could answer the watchdog at once. An append that then takes an outdated size could only fail with `EBUSY`, where it now waits and succeeds |

**The partial fix.** Before Linux 6.16, the watchdog takes the lock only for a file with a known appender: an `O_APPEND` descriptor, or an earlier append.
The first append through `fcntl` or `RWF_APPEND` during an outage can then fail with `EBUSY` there, where it waited.
So `caches/append-fails-during-pause` needs Linux 6.16. A model that tested the mount independently saw it fail on 6.12 in 3 of 3 runs.

For appenders the choice stays (the variant `append`, expected to fail on those kernels). The lock cannot admit a `close` and exclude an append, and a line that a shell fails to append is worse than an exit that waits for the outage.

**Failed attempt.** A prototype opened `O_APPEND` descriptors with `FOPEN_NOFLUSH`, with which `close` takes no lock. On Linux 6.12 the variant passed.
But FLUSH is also the only sign that a `close` has released the process's `fcntl` locks: after the `close` of a duplicate, another mount got `EAGAIN`, on 6.12 and 7.3.
