# The kernel gave the error of a mapping's writeback to the wrong call

Models that tested the mount independently found `close-misses-lost-mapped-stores`, `failed-close-keeps-lock` and
`syncfs-returns-while-barrier-is-arming`. This also covers K111 and the first half of K67.

## Cause

A failed WRITE sets a flag that the first read, write or `close` of any process takes. A `close` that takes it sends no FLUSH, and so keeps its locks.
Separately, an `open` waited only 2 s or 50 ms for the `syncfs` barrier, and pages were filled although it was not armed.

## Fix

The mount acknowledges the WRITE and keeps the error in `WritebackErrors`, with the rules of Linux's `errseq_t`. It gives the error to the kernel's
record for `syncfs` at once, so that a later kill does not hide it. A page of a file with an `O_RDWR` handle is filled only while the barrier is armed.

A model that tested this fix independently found the regression `reported-writeback-error-never-clears`: every later `close` failed until an `fsync`.
A `close` now reports only the errors since its handle was opened.

## Cost

`sync_file_range` does not report the loss. A page fault can wait for the lock of the mount's root.

## Open

- K67, second half: the flusher can use up its budget before it reaches the barrier's inode. The save's `fsync` moves a dirty file behind
  the new sentinel, unless periodic or background writeback has already queued that file. It must then also gain more dirty pages during `syncfs` than the host had
  dirty pages and inodes in use. Four runs on Linux 7.3 delayed a save, and modified 3 GB or 1.25 times that budget. `syncfs` waited in each. So it is neither reproduced nor refuted.
  It has no test: the budget counts the dirty pages of the whole host, which a test cannot control. The emulated kernels 6.1 and 6.12 also wait in `sync_inodes_sb`.
- K68: `sync` does not wait for stores to mappings. This is a limit that `docs/guarantees.md` states: Linux 7.3 waits for no FUSE mount in that call.
  It has no test, because `sync` ignores namespaces: it would write back the mappings that concurrent tests need to stay modified.

## Tests

The scripts, `WritebackErrorsTest`, and `SyncfsTest.ReportsLostStoresAfterTheLastClose`. The promise checker no longer excuses a read that fails with an `msync`.
