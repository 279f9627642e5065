# Extending a mapped file deadlocked with another mount's `futimens`

A model that tested the mount independently found `growth-beside-futimens-deadlocks`. Both mounts stalled for 15 s, and `ftruncate` gave `ETIMEDOUT`.

**Cause.** After any SETATTR, a mount deferred growth until an own thread had acquired the inode's lock. A `pwrite` held that lock and waited for a page's READ.
The READ needed the other mount's modified page, whose writeback the `ftruncate` held back.

**Fix.** A caller cannot sleep while it applies a reply that keeps the kernel's size. So after such a reply, any sleep of that thread proves that it has finished, and no lock is needed.
It costs one more read of `/proc`. From reading, the cycle remains if that thread computes for a whole second, or is outside the mount's PID namespace.

**Test.** The script, in `tests/faults`. It made 1,283 calls, where the first or second used to fail.

| Related wait | Verdict |
|---|---|
| K89: two truncations wait for each other's modified pages | [Partly fixed](bug-two-truncations-deadlock.md). Two remedies were rejected on paper. The kernel repeats no failed `ftruncate`. Saving and releasing a page that is still cached would let `sendfile` read old bytes |
| K103: growth beside another mount's shrink | The 2 s stall with a clean last page did not occur in 80 rounds of `AGrowingTruncationSucceedsWithACachedLastPage`. The errors beside a modified page are open, and not tried |
| K91: a load starves | Open. Without faults, 24 processes on 8 mounts stored to one page for 15 s, and the longest store took 0.45 s. Not tried with faults. No test: only random runs of the promise checker have shown it, and its cause is unknown |
| K92: an unmount waits for a READ until `request_timeout` | Open, from reading only. Not tried. No test: it has never been reproduced, and needs a notification between two steps of one `umount` |
| K97: cached reads fail after a shrink that no own thread can apply | Open, not tried. The error replaces a silent loss. Tests: `caches/unreachable-file-fails-cached-reads`, and `caches/stalled-read-fails-reads-after-regrowth` for a lowering that waits for a READ |
