# Verdicts on the kernel's size and pages

Kernel functions are those of Linux 6.12.124. [kernel-size.md](kernel-size.md) has the design. Tests are in `tests/faults`.

| Row | Test | Verdict | Evidence |
|---|---|---|---|
| A truncation stalls, and stores are lost before Linux 6.16 | `stalled-truncation-loses-stores`, `.unreachable` | Fixed | The recall has no timeout, and a privileged mount always has a path. Both passed once on an emulated 6.12, where they [failed before](bug-held-writeback-loses-stores.md) |
| The same for `fsync` or `close`, if the mount cannot reach the file | None | Open | No request shows `fuse_set_nowrite`. Failing every recall there would lose more stores |
| A shrinking thread is preempted for over 50 ms | `local-truncation-gives-zero-pages`, `.hidden-caller`, `stalled-truncation-gives-zeros` | Fixed | A short READ needs a proved size. The last test got 19,900 zeros before |
| A truncation overtakes the write or `fallocate` of an invisible caller, or on a mount without a path | `sendfile-returns-zero-pages.hidden-caller` | Fixed, or `EBUSY` | The timeout of 100 ms is deleted. The test does not force the stall, and usually passed before; `KernelSizeTest` forces it in the model |
| The same for a visible writer that sleeps on a page, or a cached write | None | Open | Its uninterruptible sleep is taken to mean that it has raised the size or will remove the page. Without that rule, a writer that waits for the last page would give `SIGBUS` |
| A paused mount without a path gives zeros | `concurrent-sendfile-passes-truncated-end.paused`, `failed-lowering-gives-zeros.locked` | Fixed, or `EBUSY` | The inference of the attribute version is deleted. The first test usually passed before |
| A stalled `chmod` restores an old size on a mount without a path | `stalled-chmod-restores-old-size` | Fixed | The append is acknowledged only after a proof and another raise |
| Invisible callers leave a shrunk file unreadable | `unreachable-file-fails-cached-reads`, `hidden-link-leaves-file-unreadable` | Fixed | Their GETATTR no longer changes the size |
| Zeros at an end that another client extends | `append-overtakes-reader-of-last-page` | Fixed if the page can be evicted | The test checks the wait for a reference, and fails without the fix. The zeros themselves were not reproduced. See [the design](kernel-size.md#the-padded-last-page) |
| Zeros at an end that the same mount extends | None | No fix is possible with direct handles | `fuse_direct_io` removes the page before it sends the WRITE, and then raises the size. `filemap_splice_read` sends no request for a valid page, so the mount cannot tell whether a reader has it. Refusing the page would fail `mmap` after `write` |
| The same if the page is mapped or in a pipe, or after a truncation | `sendfile-returns-padding` | Open | `mapping_evict_folio` refuses a mapped page, and a shrink invalidates the page itself. The two remedies harm ordinary programs |
| The position after an append that another overtakes | `append-position-omits-remote-append` | No fix is possible | `fuse_direct_io` adds the reply's count to the offset that it read before any request. The only other reply is an error, which would fail every shared log |
| `SEEK_END` stalls until the watch has expired | `stalled-lseek-uses-unknown-size` | No fix is possible | It reads `i_size` after the reply, at any later time, and `filemap_splice_read` needs that field raised. Discarding the reply would remove this test's wait for a page, but not a preemption |
| A SETATTR stalls likewise | None | No fix is possible | `fuse_do_setattr` calls `i_size_write` whatever the attribute version |
| A mount is frozen with its watchdog | `frozen-mount-serves-old-pages` | No fix is possible | A load from a mapped page runs no code of the mount. A server cannot tell a frozen mount from a dead host, and must not wait for that |
| A fenced mount serves its lost stores | `fenced-mount-serves-lost-stores` | Open | The page stays valid until its writeback is answered. The watchdog could copy and acknowledge that WRITE for the mount. That is not built |
| The watchdog is late with many files or pages | None | Open | Not attempted |
| `AT_STATX_DONT_SYNC` gives old times | None | No bug | The flag asks for the cached values |
| It gives 2 PiB | `unsynced-statx-gives-unknown-size` | No fix is possible | It reports `i_size` without a request. `filemap_splice_read` reports the end of the file from the same field, which must therefore exceed every size that the file may have by now |
