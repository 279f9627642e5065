# A file's cached reads fail permanently after a hidden caller's `stat`

Found by a model that tested the mount independently: `hidden-stat-leaves-file-unreadable`. It needs no fault. Callers outside the mount's PID namespace resize and read
a file while another mount truncates it. 45 s after they have exited, a page fault still gives `SIGBUS`, and `sendfile` stops early. Other mounts read the file.

**Cause,** from reading. After a lowering has timed out, a caller's reply lowers the kernel's size. `LoweringReplies` keeps that reply until its thread has applied it,
and nothing shows that of thread id 0. The record outlives the file's last close.

**Open.** No fix was tried. Dropping the record after a timeout would let a late reply zero cached bytes, which is worse than the error.

**Test.** `mount/hidden-stat-leaves-file-unreadable`, which is expected to fail.
