# The sync barrier could not be armed on a later build of Linux 7.3

Found by two models that tested the clients and the operator's tools independently, and by one that reviewed the tests.

**How it showed.** With no fault, every page fault in a file that was open with `O_RDWR` waited for up to `request_timeout`, or raised `SIGBUS`.
The log said "arming the sync barrier: Protocol error".

**Cause.** The sentinel's writer must be held between its two updates of the size. It was held at the first locked page that it met. This kernel also
invalidates the written pages inside `direct_IO`, before the first update, so the writer stopped too early. Its source was not available: the evidence is
the writer's kernel stack, `fuse_dio_update_attr` in `invalidate_inode_pages2_range`, and the unchanged size.

**Fix.** The write covers two existing pages. The writer is held at the second, and the first is locked behind it. If the size has not risen,
the second is released, and the next invalidation stops at the first. Success is still proved by the size, never assumed.

**Cost.** Three or four more kernel requests for each arming.

**Tests.** `SyncfsTest`, `MappedStoresTest` and every other test that stores to a mapping need the barrier. Without the fix,
`dead-host-kills-users-of-mapping --control` had no verdict after 170 s on this kernel. Linux 6.12, in an emulator, takes the other branch.

The barrier still depends on the order of steps inside the kernel, which no interface promises. A kernel that breaks it gives errors, not a false success.
