# A direct read into a shared mapping can lose its bytes

K66, found by a model that read the kernel's source. The read succeeds, but the mapping keeps its old bytes. It is narrower, but open.

**Cause.** The kernel pins the buffer's page, and an invalidation ignores pins. A read from another file system sends this mount no request.
[kernel-limits.md](kernel-limits.md#direct-reads-into-a-mapping) has the remedy for synchronous reads from the same mount.

**Partial fix.** A pinned page is modified, so its removal waits for a WRITE. Stores wait for that too, so only a pin can change the page meanwhile.
After the commit the mount retrieves the page, and writes it again if it differs. Only a read that outlasts the commit is still lost.
Kernels before Linux 6.16 write back a copy, and get no check. Cost: one more copy of each page that is written back.

One thread read into one mapped page for 6 s, while another mount read that page every 3 ms. The servers' disks were in memory.

| Source | Lost reads before, two runs | After |
|---|---|---|
| A local disk, with `O_DIRECT` | 132 of 14,111; 70 of 19,033 | 11 of 15,118; 10 of 23,109 |
| Another mount | 54 of 78,828; 47 of 92,215 | 7 of 91,601; 8 of 126,015 |

| Means of detecting the rest, even to give an error | Why not |
|---|---|
| Wait until the host has no pinned page, by `/proc/vmstat` | Unrelated programs had 39 in one sample. RDMA pins pages for ever |
| Evict with `POSIX_FADV_DONTNEED`, which skips a pinned page | On paper: it skips every mapped page too, and `mmap` and direct writes remove pages without the mount |
| Keep removed pages in a pipe, and compare them later | On paper: nothing says when a pin has ended, so the history would be unbounded or a guess |
| Search `/proc` for a read into the page at each writeback | On paper: it misses AIO and `io_uring`. A long read waits for writeback itself, and would get false errors for pages that it has not pinned |

**Tests.** `mount/direct-read-ends-during-writeback` in `tests/faults` fails without the fix. `mount/direct-read-into-mapping-is-lost` is an expected failure,
and so is its variant `remapped`, in which a second `mmap` on the same mount removes the page.
