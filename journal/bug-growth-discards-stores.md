# Extending a file discarded stores to the new range

A model found it in the source of Linux 6.12. On Linux 7.3, a thread stored to each new page as soon as `fstat` showed it, beside another thread's `fallocate`.
85 of 100 stores were lost, with 30,000 mappings to slow the kernel down. `ftruncate` lost none on that kernel, but has the same steps in 6.12.

**Cause.** After a FALLOCATE or SETATTR reply, the caller reads the kernel's size and calls `truncate_pagecache_range` from there. The size can rise before that ends.

**Fix.** While a file may have a writable mapping, the mount raises the kernel's size before the reply, so the range is empty. That call also zeroed the stores
beyond the former end. `fallocate` now removes that page first. A truncation holds back writeback, so it zeroes those bytes with a notification instead.
Delaying READs until the caller has returned was rejected on paper: the caller waits for their pages' locks.

**Cost.** One notification for each such call. A growing `ftruncate` no longer removes every page.

**Remaining, from reading, on Linux 6.12.** A SETATTR without a size can carry another mount's growth whose raise is still pending (K113).
Its reply waits for the pass that raises the size, so a further pass would have to set a greater size just before that reply. An instrumented mount never had a pending raise
in 24,000 replies to `fchmod` on Linux 7.3, beside one and three growing mounts, and lost none of 3,000 stores. No test shows it, so the code is unchanged.

**Tests.** `mount/growth-discards-stores` in `tests/faults`, and `MappedStoresTest.BeyondTheEndAreDiscardedByGrowth`.
