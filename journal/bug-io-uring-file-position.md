# `io_uring` at the file position overwrote its own writes

Found by a model that compared the mount with the kernel's source. On Linux 7.3, writes of `a`, `b` and `c` with offset -1 all succeeded and left `c`.
Three reads gave `aaa`. The bug is open: these calls now fail, but do not work.

**Cause.** That kernel passes every asynchronous call on a direct handle to `fuse_direct_IO`, which never updates the call's position.
Linux 6.12 does so only with `O_DIRECT`. The requests equal those of calls with an explicit offset.

| Remedy | Result |
|---|---|
| Do not negotiate `FUSE_ASYNC_DIO` | Tried. The same function runs, and short reads are corrupted too |
| Use the page cache for writable handles | Rejected on paper. The kernel splits such writes, so every program would lose their atomicity |
| Advance the position through `pidfd_getfd` | Rejected on paper. After an extending write, `io_uring` stores the old position again |
| Fail each asynchronous write that repeats an offset | Rejected on paper. Rewriting a header looks the same |
| Fail it if the process has submitted such a call (chosen) | The second and third calls fail with `EIO`, and the file keeps `a` |

`FilePositionGuard` acts when a request starts within the handle's latest consecutive transfers. Unless the caller is in a synchronous call on
that file, it reads the process's submission queues. It fails the request if an entry has offset -1 and a descriptor of the file whose position is
not beyond the request, unless a newer entry explains the request (bug-stale-submission-entry.md). The error is not `EOPNOTSUPP`, after which a library may repeat the call synchronously at the wrong position.

A registered file is identified by its path in the ring's `fdinfo`, and a descriptor with the same path. Without such a descriptor, any path on this mount matches.
If `fdinfo` cannot be read, any registered file matches unless an entry's explicit offset explains the request.

**Not detected.** A caller that the mount may not trace; rings in the application's own memory; an entry that was already reused;
a plain `read` or `write` after one such call; and a kernel that has the defect but still speaks protocol 7.41.

**Cost.** A repeated range costs a read of `/proc`, and from an asynchronous caller a thread too. A program that rewinds and repeats such a call gets `EIO` as well.

**Tests.** `SizeRecordTest.IoUringAtTheFilePositionNeverRepeatsARange`, `mount/registered-file-loses-position` and `mount/inherited-descriptor-loses-position`.
`mount/io-uring-position-never-advances` in `tests/faults` remains an expected failure.
