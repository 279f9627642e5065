# Another mount's append landed inside a long append

Found by a model that compared the documents (K118), and reproduced by `mount/large-appends-interleave`.

**Cause.** `fuse_direct_io` splits a call at 1 MiB or 256 pages, and each buffer of `writev` takes a page. Each request was an append of its own.

**Fix.** At the first request, the mount reads the whole call from the caller's memory and appends it atomically. The call's other requests change nothing.
A request that could continue an unidentified one is never taken for a first one, so no byte is appended twice. `RLIMIT_FSIZE` shortens the content as it does the call.

**Regressions of the first version**, found by a model that tested it independently. Each script is a test.

| Script | Cause | Fix |
|---|---|---|
| `mount/failed-async-write-duplicates-append` | The failure of any WRITE erased the record of a running call, whose later parts were then appended again | A record ends only with its own call, or at a WRITE whose caller holds the inode's lock |
| `storage/refused-append-keeps-space` | A refused append left its chunks beyond the end of the file | The client cancels it. For a killed appender, see bug-long-append-times-out.md |
| `mount/append-after-async-append-is-split`, and its variant `short` | After a call that was not gathered, the thread's next append was taken for its continuation | A thread that is blocked in `io_submit` or `io_uring_enter` leaves no record. Another record ends when the thread's count of write calls (`syscw`) rises |

**Rejected on paper.** Acknowledging the requests and appending at the last: if that fails, the kernel reports the earlier ones as written.

**Cost.** A copy of up to 64 MiB for each such call. These and all vectored appends start a thread. A long append that does not fit fails as a whole.

**Open.** A request does not show where its call ends. So AIO, `io_uring` and callers that the mount may not trace keep the limit of 1,020 KiB.
Calls of over 64 MiB, the limit of `shoal_append`, are still split.

**Tests.** `mount/large-appends-interleave` and `mount/split-appends-stay-whole`. The variant `hidden-caller` of the first is expected to fail.
