# A mount near its limit of threads deadlocked

Found by a model that tested the clients independently (`model.py` with `KINDS='plain threads'`, `blocked-removals-take-last-threads.py`). With 3 to 16
spare threads, 5 of 6 runs deadlocked and blocked a healthy mount's writes. In the sixth, an `RWF_APPEND` did not extend the file; that was not
reproduced, and its cause is unconfirmed.

**Cause.** A lowering without a second thread could not observe the kernel's size, so its pass waited for the READ that waited for the pass. Blocked
lowerings, removals and lock acquisitions also took every thread, while the requests for which they waited needed one.

**Fix.**
- Without a second thread, the loop observes the size through `/proc`.
- `KernelThreadPool` keeps 12 idle threads that it uses only after a start has failed. They serve one node at a time, and the last 4 take no job that
  can wait for an inode's lock. This replaces the watchdog's `can_start_spare_threads`.
- Any notification can wait for a page, and a READ can need any number of passes, so no reserve suffices. Once a job has been queued for 5 s at the
  limit, the READs that are as old fail, which releases their pages. No test reaches this rule.

**Cost.** 12 more idle threads in the mount and in its watchdog. At the limit, each blocked file can delay the others by 0.5 s.

**Tests.** `mount/blocked-lowerings-take-last-threads`, and two cases of `KernelThreadPoolTest`.

**Remaining, by reading only.** If the reply pool has no thread and none can start, `write_blocking_reply` writes on the loop, which can wait for a
locked page of the caller's buffer.
