# The watchdog answers the writeback of a mount that may be fenced

**Problem.** `invalidate_inode_pages2_range` waits for a modified page's WRITE, and the page stays valid meanwhile. After 12 s the servers fence a stopped or cut-off mount,
and `sendfile` there still read its lost stores (`caches/fenced-mount-serves-lost-stores`).

| Option | Result |
|---|---|
| Fail the WRITE | On paper: every pause or outage of that length would lose stores, although no other client needs them |
| Acknowledge it, and hold back the file's later requests before their dispatch | On paper: the proofs of [the kernel's size](kernel-size.md) rely on the order in which requests arrive |
| Acknowledge it, and let each handler wait for the pages for which the kernel would have waited (chosen) | The test gets `EIO`. Without those waits, `long-pause-keeps-acknowledged-stores` read older content in 1 of 3 runs |
| Let a removal wait for all of the file's writeback | On paper: after an outage, two mounts' writebacks would each wait for the other's removal |

The watchdog begins 6 s after the watch's expiry, so at most about 9.4 s after the last renewal of the page lease. The content is already in the mount's memory or in the forwarding ring.

A direct read can finish into a page after its WRITE was copied. The mount normally retrieves the page before its reply, which is now too late. So the watchdog queues that retrieval before it answers,
and the mount takes the result for a second WRITE while the first is unanswered. Without it, `direct-read-ends-during-writeback.long-pause` lost the bytes.

## What remains

| Case | Reason |
|---|---|
| A mount with the barrier | Its `syncfs` must fail after a kill that loses an acknowledged WRITE. Before Linux 6.15 the second sentinel should ensure that, but on an emulated 6.12 the test missed its timing in every attempt. So the watchdog answers none there |
| Over about 128 MiB of modified pages on a stopped mount | The ring is full |
| The mount stops during its own truncation of the file | The kernel holds writeback back, so there is no WRITE to answer |
| A direct read into the page lasts from the expiry until the acknowledgement | Its bytes are lost. A running mount reports that after 5 s, but a stopped one does not |
