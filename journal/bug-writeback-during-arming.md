# One `syncfs` could disable a mount's mappings for good

A model that tested the mount independently found it on Linux 6.1 and 6.12.

**How it showed.** After a `syncfs` beside an `open` with `O_RDWR`, every page fault in such a file gave `SIGBUS`, until the mount was replaced.

**Cause.** Arming the barrier modifies a hidden page, whose WRITE stays unanswered on purpose. If writeback cleaned the page during the fault, the kernel faulted again and waited for that WRITE.
The attempt then never ended, and no other started.

**Fix.** The mount answers that page's WRITEs until the writer reports, by an `ioctl`, that its fault has ended. The writer then unmaps the page, asks whether a WRITE is unanswered, and otherwise starts again.
It costs two requests for each arming.

**Rejected.** A timeout for the attempt cannot tell a blocked writer from a slow one, and would answer the WRITE that has to stay. Every other way to modify the page repeats its fault too.
A `fuse-sentinel` process that is stopped alone still blocks its attempt until it continues.

**Test.** `writeback-during-arming-disables-mappings`, on Linux 6.12.
