# Two truncations wait for each other's modified pages

K89, cycle 7 of [page-cache-deadlocks.md](page-cache-deadlocks.md), found by the model that wrote that analysis. Both calls failed with `EBUSY` after 15 s. Partly fixed.

**Cause.** `fuse_do_setattr` holds back the file's writeback until the reply, and no notification removes a modified page without its writeback.
Once both SETATTRs are sent, neither can succeed correctly: the first to return would leave the other kernel a valid page beyond the end of the file.

**Fix.** `do_truncate` asks for `security.capability` before it takes the inode's lock. If the file has a writable page lease and `/proc` shows a truncation,
the mount acquires the truncation's pages during that GETXATTR, while its own writeback still runs. The SETATTR pins them as before, so a wrong identification changes no data.

**Test.** `mount/two-truncations-deadlock` failed before, and passed 14 of 14 runs after.

**Cost.** With a writable page lease: one read of `/proc` for each such GETXATTR, and one more request for each truncation. On a cut-off mount the call can take another `request_timeout` to fail.

## Still open

| Case | Reason |
|---|---|
| The mounts may not trace the callers | The GETXATTR also precedes writes, and has no size. The variant `hidden-caller` is an expected failure |
| The call follows a `write`, with no attributes received since. From reading | The write sets `S_NOSEC`, and the kernel then sends no GETXATTR |
| A store takes a page back between the GETXATTR and the SETATTR. From reading | The pin is not kept, because no request reports a call that ends before its SETATTR |
