# `library-lock-reports-false-conflict`

Found by a model that tested release 0.4.0 independently. During a failover, shoal_lock_file with a short timeout reports a conflict on a file that nobody has locked.

**Promise:** shoal.h: "A conflict is -EAGAIN after timeout_ms", and "calls block during a failover. After request_timeout they return -ETIMEDOUT". A job that reads
-EAGAIN as "another job has this sample" skips its work.

**Trigger:** the leader of the file's set is paused, as by a power loss. A lock with timeout_ms=100 gives -EAGAIN and "another owner holds a conflicting lock", although
no server has answered. With --control, timeout_ms is 0, and the same call waits for the new leader and succeeds.

**Cause, from reading:** FileLocks::queue_for_lock in src/client/locks/file_locks.cc returns kInterrupted if no reply arrives before the deadline, and change_lock in
src/c_api/lock_calls.cc maps that to kWouldBlock.

**The finder's proposal:** in change_lock, follow kInterrupted with one FileLocks::try_lock unless a reply has shown a conflict.

**Same mistake:** shoal_lock_range. Any reply that is slower than the timeout has the same effect.

**Repeated:** 3 of 3, control 0 of 2.

**Fix.** After the timeout, the call always makes one more attempt, which waits for a reply. Remembering whether a reply had shown a conflict would save one request, but that
conflict may have ended since.

**Cost.** During an outage, the call outlasts `timeout_ms`, as every other call of the library does. The script is the test.
