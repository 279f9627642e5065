# The watchdog does not answer the writeback of a mount that may be fenced

Commit 3c3e8c7a built that answer. It [lost data](#why-it-was-reverted) and was reverted, so the problem is open.

**Problem.** `invalidate_inode_pages2_range` waits for a modified page's WRITE, and the page stays valid meanwhile. After 12 s the servers fence a stopped or cut-off mount,
and `sendfile` there still read its lost stores (`caches/fenced-mount-serves-lost-stores`).

| Option | Result |
|---|---|
| Fail the WRITE | On paper: every pause or outage of that length would lose stores, although no other client needs them |
| Acknowledge it, and hold back the file's later requests before their dispatch | On paper: the proofs of [the kernel's size](kernel-size.md) rely on the order in which requests arrive |
| Acknowledge it, and let each handler wait for the pages for which the kernel would have waited (built) | The test gets `EIO`. Without those waits, `long-pause-keeps-acknowledged-stores` read older content in 1 of 3 runs |
| Let a removal wait for all of the file's writeback | On paper: after an outage, two mounts' writebacks would each wait for the other's removal |

The watchdog began 6 s after the watch's expiry, so at most about 9.4 s after the last renewal of the page lease. A direct read can finish into a page after its WRITE was copied.
So the watchdog queued a retrieval of the page before it answered, and the mount took the result for a second WRITE.

It did not cover a mount with the barrier, over about 128 MiB of modified pages, or a mount that stops during its own truncation of the file.

## Why it was reverted

An unanswered WRITE keeps a pinned page in the file until the mount has saved it and compared it again. The watchdog's answer lets the kernel remove the page earlier.
A direct read that ends in between succeeds, but its bytes reach neither the mapping nor the file, and `msync` succeeds. No other client and no fence is needed.

`mount/disk-read-into-mapping-of-stopped-mount` passed in 3 of 3 runs before the mechanism, and lost the bytes in 3 of 3 with it.
Its first versions passed with the mechanism too. By reasoning, the kernel copies a retrieval only when the daemon reads it, and the watchdog read no more requests once the removal had ended.
A load that waits for the stopped mount keeps it reading.

| Remedy, on paper | Why not |
|---|---|
| Answer only if no read has pinned the page | `/proc` shows only synchronous reads of visible threads. The unanswered WRITE also protects AIO, `io_uring` and other PID namespaces |
| Report lost stores after every such answer | It equals a failed WRITE: each pause or outage of 9 s would give errors |
| Keep references to the pages in a pipe, and copy them after the commit | It may be exact. It needs a pipe buffer for each page, shared with the mount, and was not built |

## Failing the WRITE

A later prototype for K21 let the watchdog fail the unanswered requests 8 s after the expiry. `sendfile` then gave `EIO` instead of the lost stores.
But `mount/disk-read-into-mapping-of-stopped-mount` failed in `msync`: a pause lost stores that no other client needed. The watchdog cannot know of a fence, so it was discarded.
