# Each kernel call started two threads

Covers `history/mount-aborts-when-a-thread-cannot-start`, `caches/watchdog-late-with-many-open-files` and
`access/large-acls-stall-mount-with-many-open-files`, with the leads on `KernelCaller`. Models that tested independently found them.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A mount aborted at a limit on tasks or memory | `std::jthread` threw | A call stays queued until a thread is free or can start. One spare thread is kept | `KernelThreadPoolTest` |
| With 8,000 open files, a stopped mount served stale pages for 2.5 s | Each notification took a pool thread and a new thread, and polled while queued | Notifications reuse threads, and poll only once they run | The script |
| With 6,000 open files that have large ACLs, `open` stalled for up to 115 s after an outage | Each such watch was renewed separately, and all sizes were lowered at once, with two threads each | A batch renewal omits a large ACL, and the client asks for it only if the version has changed. 16 lowerings are awaited at a time | `watch-with-large-acl` and the script |

The three scripts passed, in one run each. Cost: a lowering can wait up to 2 s for each 16 earlier ones that are blocked.

## The watchdog was still late, and a call seemed to hang

| Symptom | Cause | Fix | Before | After |
|---|---|---|---|---|
| Old sizes after another mount's write had returned | Each notification was a job of its own. A server leaves 0.48 s for all raises | 128 files share a job. If one blocks, the rest of its batch get their own | 1.02 s from the first raise to the last, with 16,000 files | 0.05 s |
| The same risk after SIGKILL of the mount | The files were handled serially | The same batches, in parallel | 0.35 s, with 8,000 files | 0.07 s |
| A call stayed blocked for a minute after the mount had resumed | Its lowering was queued behind those of all other files | A file that a call waits for skips that queue, of which only 4 run at once | 13.6 s, with 8,000 files | 0.7 s |

These are single runs at a load average above 70. `caches/watchdog-late-with-many-open-files` has no marker any more. It fails without these fixes only on a slow enough host.

## Open

The watchdog's work still grows with the number of open files and cached pages, while a server waits a fixed time for a silent mount. By extrapolation it is late
from about 100,000 files on. No test has that many. A wait that grows with the cache would break the bound of 3 s on a dead client's delay.
Skipping the files without pages was rejected, because a READ can be answered up to 150 ms after the expiry.
