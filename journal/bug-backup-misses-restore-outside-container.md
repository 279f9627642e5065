# A backup in a container missed a restore outside it

Found by reading [the backup script's guard](bug-backup-erases-itself.md). A directory was restored without the `flock`, and the nightly job started meanwhile in its own PID namespace.
All 2,000 files were then neither in the backup nor in the project.

**Cause.** The script looks for open directories in `/proc/*/fd`, which has only the processes of its PID namespace.

**Fix.** `shoal cp` takes a read lock of an open file description on one fixed byte of each source directory. `/proc/locks` lists such locks in every PID namespace, and the script
compares them with its directories. A directory can have no write lock, and `flock` is separate, so the lock blocks nobody.
The device comes from the script's own `flock` in `fdinfo`, because `stat` gives another one on Btrfs.

| Rejected | Reason |
|---|---|
| A shared `flock` | It would block the users of `flock DIRECTORY COMMAND`, and the script would need a process for each directory |
| A write lease, which fails if anyone has the file open | Only regular files have leases, a restore has none open between two files, and the trees share them |
| Refusing to run outside the first PID namespace | It ends every backup in a container, and still misses a restore on another host |
| Keeping `old` until the next run | A restore that spans two runs still loses its files |

**Open.** Another program outside the container, or a restore on another host, leaves no trace that the script can read. Both need the `flock`.

**Cost.** One `fcntl` for each directory that `shoal cp` reads from the host.

**Tests.** `backup-erases-restore-through-bind-mount.container`. The variant `other-program` is expected to fail.

**Later.** [Generations](backup-generations.md) closed the open cases, and replaced this fix.
