# A cached read can mix two writes

K71, found by the promise checker. A plain `read` of a file that was quiet at `open` can return old and new bytes of one chunk, as on ext4. It is open.

**Cause.** The kernel copies cached pages a few at a time, and never tells the mount where a call ends. A mount whose clock is 3 s ahead takes every file for quiet.

| Remedy | Result |
|---|---|
| Direct I/O for quiet files too | Tried. Cached reads fell from 460,000 to 36,000 a second. It extends the bugs of [`io_uring`](bug-io-uring-file-position.md) and of [mapped buffers](bug-direct-read-into-mapping.md) to unchanged files |
| Compare the change time with the servers' clock | Not built. It would end only the effect of a wrong clock. Replies carry a logical clock, which stops on an idle set |

**Test.** `mount/cached-read-mixes-two-writes` in `tests/faults` is an expected failure.
