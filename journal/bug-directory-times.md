# A directory's modification time lagged or went back

Covers K16, K80, K81, `namespace/wide-directory-mtime-lags` and `namespace/failed-rmdir-hides-directory-mtime`. Models that tested the system independently
found the last, and that `tar` of a wide directory said "file changed as we read it".

| Cause | Rule |
|---|---|
| A wide directory's home learns of changes late, gives up on a set after 1.5 s, and leases what it has | `stat` asks every set and then the home, uses no lease, and waits for a set that is down |
| A change on a set whose clock is behind can have an earlier timestamp than one that `stat` has shown | `stat` raises every set's clock to its result |
| A detach removed the set's time before the `rmdir` was decided | The set first reports it to the home |
| A drained set stopped reporting its times after 5 s | It then passes them to its last destination, which logs and reports them |
| K81: an intent whose deciding set is down counts as a change of a narrow directory, and its abort undid that | The abort of an intent that is 1.5 s old keeps that time |

The kernel sends the same GETATTR for `stat` of a directory and for each path through it (`fuse_perm_getattr`), and the mount caches no attributes in it.
The mount tells them apart by the caller's system call and path, and by the thread's LOOKUP of the last component.
After a symbolic link, `..` or a mount point, it resolves the path itself. If that fails, it fetches the exact times.

**Cost.** `stat` of a wide directory sends one request to each set, and after a change a second one that commits. That includes the `stat` of `cp FILE DIRECTORY`
and `mkdir -p`, which now wait while a set is down. `stat` of a path through it needs another thread of the mount: `tar` of 2,200 files took 0.6 to 1.8 s instead of 0.4 to 0.8 s, on a busy machine.
It succeeded in 10 of 10 runs, against 5 before.
A rename that is aborted after a stall advances its directory's times.

**Failed attempts.** A `stat` that waited for the undecided intent broke `stat-misses-rmdir-in-outage`. A drain that waited for the home broke `move-to-failed-set`.

**Tests.** Both scripts, and the scenarios `exact-directory-times`, `unreported-directory-time` and `undecided-directory-time`.

**Open.** `namespace/untraceable-caller-sees-old-directory-mtime`: without the system call (a caller that the mount may not trace, `io_uring`, a stacked file system), exact times
would make every path walk and create ask every set. Such callers still get the home's time, so its reports and polls were kept.
From reading: a link that is replaced between the caller's walk and the mount's also gives the home's time. And `utimensat` of a wide directory is ordered against another
client's change by the clocks of two sets, unless a `stat` lies between them.
