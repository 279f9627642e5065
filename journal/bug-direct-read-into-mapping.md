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

## Waiting for a synchronous reader

During a removal's writeback, `ReadBufferWaiter` searches the threads of the processes that have opened or filled the file. It delays the reply while one sleeps in a direct read,
and the retrieval then saves the bytes. After 5 s it reports lost stores if the buffer is in that page. An `mmap` holds the lock of its address space during the removal,
so the check of the buffer can end after the reply, and fills of the page wait for it.

The search runs beside the commit, and takes about 10 µs for each thread. Medians in µs, on a loaded machine:

| Call | Before, two runs | Search at each single-page writeback (rejected), two runs | Search only for a removal, one run |
|---|--:|--:|--:|
| `msync` of one page | 614, 728 | 679, 803 | 843 |
| The same with 300 threads | 616, 701 | 3,871, 4,361 | 794 |
| A page moves to another mount and back | 5,538, 6,356 | 5,555, 6,817 | 7,844 |
| The same with 300 threads | 5,441, 6,319 | 13,272, 14,055 | 15,022 |

Unrelated calls were 15 to 20% slower in the last run too. No request shows that a WRITE belongs to an `mmap`, so the mount reads the call of the file's latest opener.

| Open case | Why it stays |
|---|---|
| The reader is runnable, or waits in a page fault with earlier pages pinned | The fault can wait for the removal, and `/proc` does not show which pages are pinned |
| Its process only inherited the mapping and the cached page, or its known threads have ended | Every thread of the host would have to be searched for each page that moves |
| An ordinary writeback has saved the pinned page, so its removal sends no WRITE | On paper: delaying every writeback stops a long read in `balance_dirty_pages` |
| The `mmap` comes from another thread | The rejected column |

**Tests.** `mount/direct-read-ends-during-writeback`, `mount/direct-read-into-mapping-is-lost` and its variant `remapped` fail without their fixes.
The last two now accept `SIGBUS` for a read that outlasts the removal. They also require the bytes of one that ends after 1 s, and no error for a stalled read into other memory.
`mount/direct-read-into-saved-page-is-lost` shows the third open case (K3), as an expected failure.
No fix was built for it. A search before every removal would be a new inspection of callers, which has deadlocked a mount before, and it would still miss asynchronous reads.
