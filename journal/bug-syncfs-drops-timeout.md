# `syncfs` succeeded after a writeback had timed out

Found by `mount/syncfs-misses-loss-during-descriptor-shortage`, also with `--control`, on the [later build of Linux 7.3](bug-barrier-never-arms.md).

**Cause.** The mount reports lost stores by failing a sentinel's SETATTR with the writeback's error. A trace showed that this kernel then records
nothing for `ETIMEDOUT`. Its source was not available.

**Fix.** The error is always `EIO`, as documented. Writing the inode back by unmapping instead of `fallocate` was tried, and made no difference.

That kernel also advances the file position after an `io_uring` write, but not after a read. The expected failure `io-uring-position-never-advances` accepts both kernels.
