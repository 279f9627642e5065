# Each kernel call started two threads

Covers `history/mount-aborts-when-a-thread-cannot-start`, `caches/watchdog-late-with-many-open-files` and
`access/large-acls-stall-mount-with-many-open-files`, with the leads on `KernelCaller`. Models that tested independently found them.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A mount aborted at a limit on tasks or memory | `std::jthread` threw | A call stays queued until a thread is free or can start. One spare thread is kept | `KernelThreadPoolTest` |
| With 8,000 open files, a stopped mount served stale pages for 2.5 s | Each notification took a pool thread and a new thread, and polled while queued | Notifications reuse threads, and poll only once they run | The script |
| With 6,000 open files that have large ACLs, `open` stalled for up to 115 s after an outage | Each such watch was renewed separately, and all sizes were lowered at once, with two threads each | A batch renewal omits a large ACL, and the client asks for it only if the version has changed. 16 lowerings are awaited at a time | `watch-with-large-acl` and the script |

The three scripts passed, in one run each. Cost: a lowering can wait up to 2 s for each 16 earlier ones that are blocked.

## Open

The watchdog's work still grows with the number of open files and mapped pages, while a server waits a fixed time for a silent mount. A large enough cache
or a busy host therefore still makes it late. `caches/watchdog-late-with-many-open-files` stays an expected failure that may pass.
Skipping the files without pages was rejected, because a READ can be answered up to 150 ms after the expiry.
