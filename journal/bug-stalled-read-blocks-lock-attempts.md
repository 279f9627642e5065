# Stalled read-ahead blocked lock attempts, and kept a closed file's lock

Covers `locks3/stalled-read-blocks-lock-attempts`, found by a model that tested locks and page leases independently. The delay of 36 s for `LOCK_NB` was a regression.

**Cause.** `ReleaseBarrier` waited without a limit for the READs of each handle that had seen a close. The kernel withholds RELEASE until read-ahead is answered.

**Fix.** A READ is read-ahead if its thread has closed the file since. The barrier fails such a READ after 1 s, which no caller sees, and RELEASE follows.
It waits for any other request until that is 5 s old, and the locks then count as held.

**Open.** A READ does not say whether it is read-ahead, and failing another READ would give `EIO` or `SIGBUS`. Stalled read-ahead of a thread that
does not close the file afterwards thus still keeps the lock: `caches/read-ahead-of-other-thread-keeps-lock`.

In Linux 6.12, `fuse_do_readpage` and `fuse_send_readpages` both build the request with `fuse_read_args_fill`, so for one page they are identical.
FLUSH is the same for the last close and for that of a duplicate. These rules were rejected on paper:

| Rule | Why it fails |
|---|---|
| A READ is read-ahead if its thread has sent a later request | Beyond `max_background`, read-ahead arrives after the thread's synchronous READ |
| It is read-ahead if its thread sleeps in an unrelated call | Any call can fault on a mapping of the file, and would give `EFAULT` |
| Disable `FUSE_ASYNC_READ`, so that read-ahead holds no reference | Every read-ahead would block its caller |

A READ whose thread has exited is certainly read-ahead. That rule is not implemented, and would not cover a thread pool.

**Cost.** Failed read-ahead is repeated if its pages are needed.

**Tests.** `caches/stalled-read-blocks-lock-attempts` and `.closed`.

**Failed attempt (K42).** A prototype failed every READ of a handle that has seen a FLUSH, once it had waited 1 s beside a lock attempt. A process that had locked, mapped and closed a file then died of `SIGBUS`
in a partition, where it waits today. `caches/read-ahead-of-other-thread-keeps-lock.hidden-page` is the expected failure for a single page of a thread that the mount may not trace.
