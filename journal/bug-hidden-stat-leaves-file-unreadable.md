# A file's cached reads failed permanently on a mount in another PID namespace

Found by a model that tested the mount independently: `hidden-stat-leaves-file-unreadable`. It needs no fault. Callers outside the mount's PID namespace resized and read
a file while another mount truncated it. 45 s after they had exited, a page fault still gave `SIGBUS`, and `sendfile` stopped early. Other mounts read the file.

**Cause.** `LoweringReplies` keeps a reply that lowers the kernel's size until its thread has applied it, also beyond the file's last close. Two kinds were never confirmed.

| Thread | Fix |
|---|---|
| The mount's own, after growth has bypassed its lowering, if `/proc` belongs to another namespace. A trace of the finder's script showed only these | `kill` with signal 0 detects its end without `/proc` |
| A caller with id 0, whose `stat` lowers the size after a lowering has timed out | Its request first repeats the lowering. If the kernel discards those replies again, the mount makes it discard the caller's too |

No lowering is repeated while a READ beyond the size is pending. From reading, a loop of `stat` would starve that READ, which may be what blocks the lowering.

**Rejected.** Dropping the record after a timeout would let a late reply zero cached bytes, which is worse than the error.
Always discarding the reply would give `SEEK_END` the old size.

**Cost.** While the kernel ignores a smaller size, as during a stalled `fallocate`, each `stat` of that file by such a caller takes up to 2 s.

**Open.** The reply to id 0 is still recorded for good if the mount cannot reach the file: `caches/unreachable-file-fails-cached-reads`.
From reading, so is one beside a READ beyond the size that has not yet repeated the lowering.

**Tests.** `mount/hidden-stat-leaves-file-unreadable` for the first kind. For the second, `mount/failed-lowering-leaves-file-unreadable` and `.stat`,
which failed in 17 and 18 of 20 runs with only the first fix.

**Open, not tried: a link into the root.** A model that tested this fix independently found `hidden-link-leaves-file-unreadable`, which is expected to fail.
The link holds the root's lock, so the mount cannot reach the shrunk file. From reading, a reply to thread id 0 then lowers the size and is never confirmed.
