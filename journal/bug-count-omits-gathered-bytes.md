# A write changed bytes beyond its count

Found by models that tested file content independently. Each script is the test of its row.

**Cause.** To keep a split call atomic, the mount commits bytes from the caller's memory before the kernel has sent them. The kernel counts them only when the later WRITEs that name them succeed.

| Script | Which WRITE failed | Fix |
|---|---|---|
| `short-write-changes-bytes-beyond-its-count` | One whose first part was already written, and whose remainder met a quota. Up to 1 MiB was written but not counted | It returns the length of that part, after any error |
| `sigterm-understates-append` | The later WRITEs of an append of 8 MiB, which an exiting mount refused. The call returned under 1 MiB, and the file had all 8 | At `SIGTERM` the mount refuses new write calls, and reads requests until no gathered call is running |

**Failed attempt.** The first version returned the written part only after `ENOSPC` and `EDQUOT`. After a timeout, the kernel reports the earlier WRITEs' count anyway, so an error only made that count smaller.

A fatal signal can end a call before its last WRITE. The thread's count of write calls shows that, so the exit does not wait for it.

**Not fixed.** After a timeout or a killed mount, the bytes beyond a short count may or may not have been written.
