# A call that the kernel splits is not atomic within an aligned MiB

[split-calls.md](split-calls.md) has the later fix. Found by a model that tested the core independently: 17 to 57% of the reads beside a writer mixed two versions of a chunk.
After two mounts had each written the same MiB once, the file mixed both in 53 of 300 rounds.

**Cause.** A FUSE request holds at most 256 pages, the default of `fs.fuse.max_pages_limit`, and each iovec takes at least one.
The kernel splits a larger call relative to its start, and the mount serves each request alone. Only appends are gathered.

**Failed attempt for writes.** A prototype passed every direct WRITE through `AppendGatherer`, so that a call's first WRITE wrote all of its content from the caller's memory.
No write was torn in 2,178 reads. But it lost acknowledged data: with `LENGTH` set to 2 MiB, `storage/short-write-on-full-set` found wrong content after 17 of 48 writes that had returned their full count. The unchanged code passes that.
An append succeeds or fails as a whole. An overwrite can end at any chunk, and the gatherer still acknowledges the remaining WRITEs.

**Not built.** Recording the written length in the continuation should correct that loss. These problems, found by reading the code, would remain:

- The gatherer matches a WRITE by thread and offset. If the kernel ends a call early, a stale continuation would discard a later overwrite.
- Every overwrite would need a read of `/proc` to identify its call, because even a small WRITE can be part of a vectored one.
- Asynchronous calls, calls over 64 MiB and callers that the mount may not trace would still be split.

No fix for reads was built. Serving a call's later READs from the content of its first needs proof that they belong to that call, or the thread's next call would read stale data.

**Test.** `mount/unaligned-buffer-tears-chunk` and its variant `read` are expected to fail. Each tries an unaligned buffer, 512 iovecs and an unaligned offset.
No read was torn with `--control`, or with `flock` around the same calls on two mounts.
