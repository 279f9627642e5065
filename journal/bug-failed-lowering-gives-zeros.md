# sendfile returned zeros after a failed lowering

Found by a model that read the fix in `bug-slow-lowering-gives-zeros.md`. On a mount that could not reach the file, `sendfile` gave 20,480 bytes of 20,000.

**Cause.** A short READ was answered although the lowering had failed. Its reply lowers the kernel's size only if the inode's attribute version has
not changed since the READ began.

**Fix.** If a thread has seen the greater size, the READ repeats the lowering once, and then fails. If no thread can reach the file, only a READ that
overlaps no synchronization, change or other short reply is answered. The others fail. The kernel repeats a failed read-ahead, so the caller usually
sees no error. Failing every short READ was rejected: a mount without a path could never read the end of such a file again.

**Cost.** `sendfile` and page faults can fail on such a mount while the file is in concurrent use.

**Test.** `caches/failed-lowering-gives-zeros` and its variant `locked`. No test makes a lowering fail after its thread has reached the file.

## Concurrent readers

A model that tested the mount independently then got up to 68 KB of zeros beyond the end, from two or more `sendfile` calls after a truncation had returned.

| Cause | Fix |
|---|---|
| The empty reply to a READ beyond the end lowered the size only to its own offset, and made the kernel ignore the other replies | Such a READ fails while the last lowering has failed |
| The mount took a READ's version at its arrival, but the kernel takes it before the READ is queued | A READ is answered only if it has a page of one that failed at the current version. The page's lock orders the two |
| A blocked invalidation went on to its next range after another attempt had finished the removal. A trace showed that | The end of a removal stops its attempts |

**Cost.** On such a mount, `sendfile` at an offset beyond the end gives `EBUSY` instead of 0, until a `stat` or a read of the last page lowers the kernel's size.

**Test.** `caches/concurrent-sendfile-passes-truncated-end` fails without the first fix. The finder's script with a paused mount failed without the third, and passed 9 of 9 runs with it.
No test isolates the second.

**Remaining.** Without a descriptor, the mount infers the attribute version from its own events. From reading, it misses an invalidation by the watchdog, and one whose
thread stalls just before its system call. So the variant `paused` is an expected failure that usually passes. The README's row on mounts without a path covers that.
