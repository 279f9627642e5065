# A barrier that had not taken the inode's lock counted as passed

Found by a model that tested the clients independently. `RWF_APPEND` overwrote another mount's synced record, on a mount with a read-only mount
point and a writable bind mount, and on one that may not search the root.

**Cause.** A replaced size was forgotten whether or not the own thread had acquired the lock. On a read-only mount, its `setxattr` fails before that.

**Fix.** Only the errors that the kernel gives under the lock count. After any other, the thread tries each descriptor of the file in `/proc`.
Without the lock, the size stays possible until the next WRITE or truncation, whose caller has held it.

**Cost.** On such a mount, that one request can fail with `EBUSY` or `EINTR` if its call cannot be identified.

**Open.** The watchdog can still choose a descriptor on a read-only mount to block appends. Those appends then fail with `EBUSY`.

**Test.** `failed-lock-barrier-overwrites-append` in `tests/faults`.
