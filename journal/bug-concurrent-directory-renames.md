# Concurrent directory renames returned before getcwd followed

Found by a model that tested histories independently: `history/concurrent-renames-leave-getcwd-stale`, which also shows K51 and K117.
With 64 renames on two mounts, 62 returned before the working directory had moved, and the longest took 15 s.

**Cause.** A rename between directories holds its kernel's rename mutex while it waits for the other mounts, and their moves need their own mutex.
Two such renames wait for each other until the announcement's timeout of 1 s, and the others queue behind them.

**Fix.** Once both renames have committed, one must return first, so `RenameArbiter` orders them before the commit. A rename announces its intent
to the mounts that watch the directory. The loser of a conflict replies `ESTALE`, which releases its mutex, and waits in the first GETATTR of its second attempt.
In one run, none of the 64 was stale, and the longest took 8 s, as the last of the queue.

**Rejected.** Following every announcement alone did not change the result. A lock for the whole volume would serialize mounts that share nothing.

**Cost.** Two more announcements for each such rename, and a scan of `/proc` on each watching mount. A loser has used the kernel's only retry.

**Open.** Renames within one parent, and those of callers without a thread id, are not ordered. K51 and K117 have
[a further cause](bug-renames-wait-for-stopped-mount.md). The original script also failed once at a load average above 300 on 32 cores, with 17 stale jobs. It passed on a less busy machine.

**Test.** The script, in `tests/faults`.
