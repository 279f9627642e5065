# The first append after a paused open failed with `EBUSY`

**Problem.** `SnapshotsHoldUnderFaults` once got `EBUSY` from an ordinary append. Its record has the open and the write as one call, which began 0.36 s before a pause of its mount and ended 0.04 s after it.

**Cause.** The mount was stopped during the OPEN, after that had updated the size. The watchdog found no descriptor, so it could not take the inode's lock, and the size expired.
The mount then answered the OPEN, and the append began at the old size, or at the unknown one if the file had a reader. The mount refused that position.
The window is long beside other appenders, because the OPEN waits up to 250 ms for a barrier. Its reply can also wait in the queue of replies.

A load of 16 files, each with an appender on two mounts that opens it for every write, showed this. Every failure followed an open that spanned the pause. That the checker's failure had this cause is inferred from its times.

| Build | Pauses of 1 or 3 s | `EBUSY` |
|---|--:|--:|
| Before | 62 | 7 |
| After | 55 | 0 |

**Fix.**

| Change | Why | Evidence |
|---|---|---|
| The reply to an OPEN with `O_APPEND` has the deadline of `SizeReplyGuard`. A late one is handled again | The mount can stop just before it writes the reply | `caches/append-fails-after-paused-open`, with and without a reader, failed before |
| That OPEN restores the size last, and also waits for a restoration in progress | A renewal of the watch moves the deadline before the kernel has the size | Only the load above, together with the other changes |
| A WRITE that arrives while the size is current keeps that verdict | The mount can stop while it identifies the caller. The append then depended on the watchdog getting the lock within 0.3 s | Reasoned only |

The third was the first guess for the failure. A log of the refusal's inputs showed that the write had begun after the pause.

**Rejected on paper.** Accepting any position for `pwrite`, which does not use it, would have satisfied the checker and left `write` failing.

**Still open.** A watchdog that [cannot take the lock](bug-late-append-lock.md), and a descriptor that gets `O_APPEND` from `fcntl` directly after a paused open.

**A run with 24 pauses.** After the fix, `run --faults` with `pause-mount` 24 times made 1,998,876 calls without `EBUSY`. One `open` by an unprivileged user gave `ESTALE` after 47 s,
in which its mount was paused three times, while other clients changed the mode. The probable cause is the timeout of `PermissionInstaller::prepare_check`, which counts paused time and would have expired for the kernel's repetition too.
That was not traced, and is open. The two runs in CTest pause a mount only once.
