# A growing truncation times out beside another mount's stores

Open as a stall of 5 s. Found by a model that loaded the writeback probe on an emulated Linux 6.1. It also occurs on 7.3.

One mount shrinks and extends a file in turn, while it and another mount, both with `page_cache`, store to earlier pages of a mapping.
`ftruncate` stalls for 15 s and fails with `ETIMEDOUT`: "another mount has not applied the size".

**Suspected cause, from reading.** The other mount's lowering goes on to remove every page, and waits for a READ. That READ waits for a recall,
whose writeback the next truncation holds back. That truncation waits for the other mount's growth, which `synchronize_once` defers until the lowering has ended.
`try_wait_until_applied` has an exception for such READs, but it also requires the deferred pass to finish.

**Measured since.** The error did not occur in 12 runs. Four of them timed the calls: each had three to five stalls, 16 of 5.0 s and two of 3.0 s in all.
That is `kBlockedLoweringTimeout`, after which growth bypasses the lowering, so it fits the suspected cause. A shorter timeout was rejected on paper: after a bypass, fills beyond the former size fail if a failover blocks the lowering.
[Acquiring the pages before the SETATTR](bug-two-truncations-deadlock.md) was in those four runs and does not help, because the blocked READ is of an earlier page.

**Test.** `tests/faults/mount/growth-beside-remote-stores-times-out.py` is an expected failure. It does not force the timing, so it may pass.
