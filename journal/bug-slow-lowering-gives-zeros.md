# sendfile returned zeros beyond the end of a file

Found by the promise checker, which a model ran at a load average of 200 while it audited the tests. After a mount's pause, `sendfile` returned
20,001 bytes of a file of 20,000 for 1.3 s. After a truncation had returned, it gave the former size, padded with zeros.

**Cause.** `SizeLowerer` timed out after 1 s without a descriptor, or 2 s without an applied reply. Both timeouts break deadlocks, but they also
expired for a thread that was merely slow. The mount then answered a short READ while the kernel's size was too great. The kernel ignores the size
that such a reply implies if the attributes have changed since the READ began, and returns the page's padding as data.

**Fix.** The short timeouts need evidence of a block: a failed search of `/proc`, or ten discarded replies. Otherwise the timeout is 30 s.

**Cost.** On an overloaded host, such reads wait longer, and so does the truncation.

**Test.** `caches/slow-lowering-gives-zeros` delays the mount's `statx` calls. It failed in 8 of 8 runs without the fix.

For a lowering that fails, see `bug-failed-lowering-gives-zeros.md`.

The test ends `strace` with `SIGKILL`. With `SIGTERM`, one run timed out. In slow runs, `strace` waited for threads that were blocked on the page of a READ,
while it kept the lowering threads stopped.
