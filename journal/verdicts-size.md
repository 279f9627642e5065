# Verdicts on the kernel's size and pages

Kernel functions are those of Linux 6.12.124. [kernel-size.md](kernel-size.md) has the design. Tests are in `tests/faults`.

| Row | Test | Verdict | Evidence |
|---|---|---|---|
| A truncation stalls, and stores are lost before Linux 6.16 | `stalled-truncation-loses-stores`, `.unreachable` | Fixed | The recall has no timeout, and a privileged mount always has a path. Both passed once on an emulated 6.12, where they [failed before](bug-held-writeback-loses-stores.md) |
| The same for `fsync`, `close` or an invisible caller, on an unprivileged mount without a path | `stalled-fsync-loses-stores` | Fixed | Such a kernel sends no SYNCFS, so a page is writable only while the sync barrier holds a private directory. The probe now looks the file up there. The test lost the store on an emulated 6.12 before. A probe that fails 20 times reports lost stores, which no test covers. Only `fsync` was tested |
| A shrinking thread is preempted for over 50 ms | `local-truncation-gives-zero-pages`, `.hidden-caller`, `stalled-truncation-gives-zeros` | Fixed | A short READ needs a proved size. The last test got 19,900 zeros before |
| A truncation overtakes the write or `fallocate` of an invisible caller, or on a mount without a path | `sendfile-returns-zero-pages.hidden-caller` | Fixed, or `EBUSY` | The timeout of 100 ms is deleted. The test does not force the stall, and usually passed before; `KernelSizeTest` forces it in the model |
| The same for a visible writer that sleeps on a page, or a cached write | None | Open | Its uninterruptible sleep is taken to mean that it has raised the size or will remove the page. Without that rule, a writer that waits for the last page would give `SIGBUS` |
| A paused mount without a path gives zeros | `concurrent-sendfile-passes-truncated-end.paused`, `failed-lowering-gives-zeros.locked` | Fixed, or `EBUSY` | The inference of the attribute version is deleted. The first test usually passed before |
| A stalled `chmod` restores an old size on a mount without a path | `stalled-chmod-restores-old-size` | Fixed | The append is acknowledged only after a proof and another raise |
| Invisible callers leave a shrunk file unreadable | `unreachable-file-fails-cached-reads`, `hidden-link-leaves-file-unreadable` | Fixed | Their GETATTR no longer changes the size |
| Zeros at an end that another client extends | `append-overtakes-reader-of-last-page` | Fixed if the page can be evicted | The test checks the wait for a reference, and fails without the fix. A reader that stays preempted for over 200 ms [still gets zeros](kernel-size.md#reproducing-the-zeros), which is open |
| Zeros at an end that the same mount extends | None | Open. The argument [below](#a-page-that-the-kernel-has-removed) was refuted for this case | `fuse_direct_io` removes the page before it sends the WRITE, and then raises the size. `filemap_splice_read` sends no request for a valid page, so the mount cannot tell whether a reader has it. Refusing the page would end the zeros, but fail `mmap` after `write` |
| The same if the page is mapped or in a pipe, or after a truncation | `sendfile-returns-padding` | No fix is possible after a truncation, for a reader outside the mount's PID namespace. Otherwise open | `mapping_evict_folio` refuses a mapped page, and a shrink invalidates the page itself. The two remedies harm ordinary programs. An internal cached write would not be exact either: with direct handles, `fuse_file_mmap` and `fuse_direct_io` invalidate the page that it would update. So the eviction's timeout still counts as success |
| The position after an append that another overtakes | `append-position-omits-remote-append` | No fix is possible | `fuse_direct_io` adds the reply's count to the offset that it read before any request. The only other reply is an error, which would fail every shared log |
| `SEEK_END` waits for a page until the watch has expired | `stalled-lseek-uses-unknown-size` | Fixed | The kernel discards the reply for every changed file that has had pages, so the caller removes none |
| It is preempted for that long | None | No fix is possible | `fuse_file_llseek` reads `i_size` after the reply, at any later time, and `filemap_splice_read` needs that field raised |
| `sendfile` ends at the old size after a third client has seen the new one | None | No bug for a short count, which sendfile(2) permits. Open for a result of 0 | `filemap_splice_read` returns 0 without a request. Only a raise on every watcher before the commit would prevent that, at one more round trip for each append. Not attempted |
| `inotify` on the root reports an internal `open` | `eviction-reports-internal-open` | Fixed | The event goes to the dentry's parent, which is now the sentinels' private directory. A watch of the file itself still reports it, and so does its directory's if the root is locked and a descriptor in `/proc` serves instead |
| A SETATTR stalls likewise | None | No fix is possible | `fuse_do_setattr` calls `i_size_write` whatever the attribute version |
| A mount is frozen with its watchdog | `frozen-mount-serves-old-pages` | No fix is possible | A load from a mapped page runs no code of the mount. A server cannot tell a frozen mount from a dead host, and must not wait for that |
| A fenced mount serves its lost stores | `fenced-mount-serves-lost-stores` | Open | The page stays valid until its writeback is answered. An answer by the watchdog [lost direct reads into the page](fenced-stores.md), and was reverted. Failing the WRITE would lose the stores of a pause that no other client notices |
| An outage ends the wait for another mount's size after 15 s | The scenario `outage-beside-deferred-watcher` | Fixed | Each request counts towards that timeout with at most 3 s. Subtracting the time before the answered attempt was rejected on paper: one attempt can wait 30 s in a paused leader |
| The watchdog is late with many files or pages | None | Open | Not attempted |
| `AT_STATX_DONT_SYNC` gives old times | None | No bug | The flag asks for the cached values |
| It gives 2 PiB | `unsynced-statx-gives-unknown-size` | No fix is possible | It reports `i_size` without a request. `filemap_splice_read` reports the end of the file from the same field, which must therefore exceed every size that the file may have by now |

## A page that the kernel has removed

By a [second reading](verdicts.md#second-readings), this argument holds only for a truncation. It concerns `sendfile` through the page cache: with a cached handle, and with a direct one on Linux 6.1 and 7.3.
In 6.12.124, `fuse_splice_read` copies through direct I/O for a direct handle, which has no such race.

A file has one byte. The mount has answered the READ of its page P, and the kernel has removed P by itself: in `fuse_file_mmap` or `fuse_direct_io` of a direct handle, or for a smaller size.
Then one byte is appended. In history A, the `sendfile` that caused the READ has returned. In B, it is preempted between `filemap_get_pages` and the second `i_size_read` of `filemap_splice_read`.

| Step | Why |
|---|---|
| The mount gets the same requests | That code sends none after the READ, and `invalidate_complete_folio2` ignores references |
| It cannot wait for B | The reader holds no lock that the mount can take. `mapping_evict_folio`, `fuse_retrieve` and `fuse_notify_store` find pages only in the mapping, which P has left. A thread outside the mount's PID namespace is not in its `/proc` |
| It cannot keep P in advance | P is locked and invalid until the reply, and both the reader and the removal can run before any later call of the mount |
| In A the size must rise | `fuse_write_update_attr` raises it after a successful WRITE. For another client's append, `filemap_splice_read` would otherwise return 0 at the old end for good |
| So B gets a zero | It copies P up to the new size |

Only an error in both histories avoids that: for the READ of every partial page, so that no program could be mapped, or for every append to a file whose last page was ever cached.
The argument assumes direct handles. With only cached ones, `mmap` and `write` remove no page, but a truncation still does.

For a visible reader, the mount could wait until each runnable thread with a descriptor of the file has slept or used CPU time. That is a search of all descriptor tables for each append, and is not built.
The same search is the only exact replacement of the eviction's timeout that was found. A pipe's reference looks like a reader's, so an error at that timeout would let any slow socket or any mapping fail another host's appends.
`fuse_notify_store` cannot fill the padding first, because it raises the size before it copies.

## A hidden writer and the last page

This argument has had no second reading. It concerns the [regression below](#check-by-a-second-model). A caller outside the mount's PID namespace has written up to offset 200, and has its reply.
Another client truncates the file to 100 bytes, the mount shrinks the kernel's size, and a page fault sends a READ of that page.

| History | The right reply |
|---|---|
| A: that call has returned, and the next `write` holds the inode's lock and waits for the page in `fuse_direct_io`, before its WRITE | The padded page. Without a reply, neither thread continues |
| B: the first call is preempted before `fuse_write_update_attr`, and holds that lock | None yet. It will raise the size to 200 without a request, and `sendfile` then gives the padding |

The requests, the size that `statx` shows, the page's state and the inode's lock are equal, and `/proc` has neither thread. So the reply is an error in A, or risks zeros in B, as after the timeout of 100 ms in 0.3.0.
The argument assumes that the truncation can commit meanwhile. Holding a page permit from before each such write until its proof would prevent that, but two such writers would then wait for each other's permits.
Answering after 1 s and removing the page at once was rejected on paper: it would end the `SIGBUS`, but B could then give zeros without an error.

## Check by a second model

It read the mount's code and the kernel's `sync` with the patch that adds `SB_I_NO_DATA_INTEGRITY`. For the other kernel functions it relied on the rows above.

| Verdict | Attempt | Result |
|---|---|---|
| The position after an append | A reply of 0 or `EINTR` to make the caller repeat; an `lseek` through `pidfd_getfd` | It stands. Not every program repeats, and the `lseek` races with the caller's next call |
| A stalled `SEEK_END` | Discard the reply, so that the caller waits for no page | Refuted in part. The test's stall no longer occurred, and it now gives the file a second name. It stands for a preemption |
| A stalled SETATTR | Reply with the unknown size, and shrink afterwards | It stands. The raise of the size would expose cached padding, and each `chmod` would make the next append fail |
| A frozen mount | Wait for its acknowledgement | It stands. A dead host would block the file for good |
| 2 PiB from `statx` | Raise the size by one byte only | It stands. That size is wrong too, and `sendfile` beyond it would end early |
| Zeros beside the same mount's append | The mount answers the READ of that page, and can refuse it | Refuted: it is a trade-off. The zeros [were reproduced](kernel-size.md#reproducing-the-zeros), and the row is open |
| `sync` with the barrier | Each step of `sync`: `s_umount`, `sync_inodes_sb`, `sync_fs` and the block devices | It stands. The flag removes the only wait for a `fuse` mount. No test exists |

| Changed test | Result |
|---|---|
| `failed-lowering-gives-zeros.locked` | It still rejects every zero. A right answer became `EBUSY` while the root is locked, which the README lists |
| `TruncationTrackerTest` | Nothing checked `stat` beside a stalled truncation any more. `stalled-truncation-gives-old-size` now does, with a stall of 1 s |
| `old-name-lookup-disturbs-mount` | The plain variant is as strict. `.hidden-mount` checks the mount in two more cases, and accepts the `EINTR` that the plain one reports |
| The seven tests whose markers were deleted, and `local-truncation-gives-zero-pages.hidden-caller` | Each passed 12 of 12 runs, at load averages up to 200 |

Two mounts ran these workloads for 4 s each on Linux 7.3, once with 69df01d7 and once with the redesign. LMDB and a mount without `CAP_SYS_ADMIN` were not run.

| Workload | Callers in the mounts' PID namespace | Callers outside it |
|---|---|---|
| A reader follows an appender, also with `sendfile` | No error. False [timeouts of the eviction](kernel-size.md#reproducing-the-zeros) are fixed | No error. Stalls of 0.3 s remain |
| Rotation by copy and truncation; SQLite with a journal or WAL | No error | No error |
| `echo > file` on both, beside `cat` and a copy | No error. Stalls of 0.2 s are new, for a file in the root | 26% of the writes gave `EBUSY`, and 10% before. A stall of 1 s is new |
| One mount writes and maps a file, and the other truncates it | No error | **Open regression.** Within about 30 writes, calls stalled for 3 s and a load below the smaller size failed. Before, the longest stall was 0.2 s |

In that last case the writer holds the inode's lock and waits for the page, whose READ waits for that lock as its proof. The faulting thread locks the page again
after each failed READ, so all three fail. The deleted timeout of 100 ms broke that cycle. It is a clear error, and stays.

The commit "Try to answer a hidden writer's READs before its WRITE" has a test, and delays the reply until those READs are answered or `statx` could prove the raise. It gained nothing:
five loads failed within 8 to 31 writes in four runs, against 6 to 80 without it. It assumed that Linux 7.3 raises the size before it waits for the page. A trace showed the old size
while the writer slept in `fuse_dio_update_attr`, so `statx` has nothing to prove. Answering that READ would give zeros on a kernel that does not remove the page first, such as 6.1.

Without the readers, 16 to 17% of those `echo` calls gave `EBUSY`, and 13 to 16% with 69df01d7, in three concurrent pairs of runs. A WRITE does not show `RWF_APPEND`,
so the mount cannot tell such a write from an append. The difference beside readers is unexplained.

On an emulated 6.1 with `page_cache`, cached writes and a mapping beside another mount's truncations stalled for 15 and 16 s, and both runs had a failed load.
69df01d7 stalled for 17, 32 and 45 s, and one run had a failed load. That is open, and not new.

## Check by a third model

| Changed test | Result |
|---|---|
| `append-overtakes-reader-of-last-page` | Stricter: the same assertion follows four histories instead of one. It retries if a short watch may have expired, and exhausted retries fail. It still accepts an append that returns after the 200 ms timeout |
| `stalled-lseek-uses-unknown-size`, with a second name | As strict: its assertion and marker were unchanged. But no test then covered the fix for a single name. One rule now covers both |

## Remedies for the open rows

| Row | Remedy | Result |
|---|---|---|
| K26: a truncation overtakes a writer that sleeps on a page | Take no uninterruptible sleep for a proof | Built, and discarded. One mount wrote a file's last page and loaded from it, while another truncated it. The load raised `SIGBUS` and a write stalled for over 3 s in 3 of 3 runs. With the rule, no load failed and no write took 0.3 s. No test forces the zeros. `sendfile-returns-zero-pages` with appends of up to 10 pages, four readers and pauses of 1 ms showed none in 3,496 calls on Linux 7.3 |
| K27: `sendfile` returns 0 at the old size | Raise the size on every watcher before the commit | Not built. A raise exposes the cached padding of the last page, and gives `SEEK_END` and appends a size that no commit has. `caches/sendfile-ends-at-old-size` is the expected failure |
| K24: zeros at a growing end | Wait until each runnable thread with a descriptor has run | Not built. It is a new inspection of callers, in every append, and misses other PID namespaces. Cached handles [tear reads](bug-torn-cached-read.md) instead |
