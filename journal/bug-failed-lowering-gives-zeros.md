# sendfile returned zeros after a failed lowering

Found by a model that read the fix in `bug-slow-lowering-gives-zeros.md`. On a mount that could not reach the file, `sendfile` gave 20,480 bytes of 20,000.

**Cause.** A short READ was answered although the lowering had failed. Its reply lowers the kernel's size only if the inode's attribute version has
not changed since the READ began.

**Fix.** If a thread has seen the greater size, the READ repeats the lowering once, and then fails. If no thread can reach the file, only a READ that
overlaps no synchronization, change or other short reply is answered. The others fail. The kernel repeats a failed read-ahead, so the caller usually
sees no error. Failing every short READ was rejected: a mount without a path could never read the end of such a file again.

**Cost.** `sendfile` and page faults can fail on such a mount while the file is in concurrent use.

**Test.** `caches/failed-lowering-gives-zeros` and its variant `locked`. No test makes a lowering fail after its thread has reached the file.

**Remaining.** Without a descriptor, the mount infers the attribute version from its own events. It misses one that falls between the start of a READ
and its arrival, or between the reply and its application. The README's row on mounts without a path covers that.
