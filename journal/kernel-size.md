# Proving the kernel's size

## Problem

`CachedFile` had 85 data members, six sets of possible kernel sizes and no unit test. It took a caller to have applied its reply after 50 ms, 100 ms, 1 s or 5 s,
depending on the case. Each of those timeouts had a known issue: zeros from `sendfile`, an old size, or a lost store. Kernel functions here are those of Linux 6.12.124.

## Design

`KernelSize` holds a lower and an upper bound of the kernel's size, and the effects that threads may still have on it. It has no clock. An effect ends only by a proof:

| Proof | Why it holds |
|---|---|
| A later request or an internal thread holds the inode's lock | Callers apply the replies to WRITE, FALLOCATE, SETATTR and LINK under it |
| The caller sends another request, sleeps interruptibly or has ended | It does none of these while it applies a reply |
| The caller of a SETATTR or LINK sleeps at all | `fuse_do_setattr` sets the size before it can wait for a page |
| `statx` shows a size that only this effect can produce | It needs no `/proc` |
| `statx` shows that the size has fallen after a truncation or FALLOCATE | `FUSE_I_SIZE_UNSTABLE` excludes that until the call ends |

A request that needs a missing proof waits, and then fails with `EBUSY`. The remaining delays only choose between two states that the bounds describe.
For example, after 1 s the size grows without a proof, and the new content and the writer's acknowledgement wait instead.

One set remains: the sizes that the holder of the inode's lock may have read. With only its two bounds, more writes at explicit offsets would look like appends.

`KernelSizeTest.TheBoundsHoldInRandomInterleavings` runs 20,000 seeds against a model of the kernel's threads, lock and attribute version.
The model has no pages, FALLOCATE, failed WRITE or watchdog. It rejected each of four proofs that were weakened on purpose, by seed 9,536.

## How the size shrinks

| Option | Result |
|---|---|
| Only an internal SETATTR, which holds the lock | Rejected on paper. `fchownat` fails on a read-only mount and for unmapped ids. A writer can hold the lock while it waits for the last page, as in `hidden-appender-stalls-page-faults`. The watchdog holds it until the size is right |
| Only a GETATTR without the lock, as before | Each append of a loop takes its offset from the raise after the previous one, so the size stays too great |
| The GETATTR of `removexattr`, which is sent under the lock, and after 20 ms one without it (chosen) | No application's GETATTR changes the size any more, and an overtaken WRITE no longer waits 250 ms for READs |

A raise takes no lock. It removes no page, and the set above covers the append that it overtakes.

## A mount without a path

The mount used to infer the kernel's attribute version, to predict whether a short READ would shrink the size. That missed the watchdog's invalidations.

| Option | Result |
|---|---|
| Refuse the last page | `failed-lowering-gives-zeros` got 16,384 of 20,000 bytes, for good |
| `fsopen` with the mount's own FUSE descriptor or loop device, which finds the same superblock (chosen) | That test passes. It needs `CAP_SYS_ADMIN`; without that, the page is refused |
| The same, before the search of `/proc` instead of after it (chosen) | `AnAppendFlagOverwritesNothingAfterALazyUnmount` took 4 s instead of 31 s, in one run each at a load average of 70 to 100 |

## The padded last page

`filemap_splice_read` and `filemap_read` take a page, and then read the size. A reader that is preempted in between keeps a page that the mount has removed.

| Option | Result |
|---|---|
| Evict the page with `POSIX_FADV_DONTNEED`, which skips a referenced one, before another client's change (chosen) | An append waits for a reference to the page, as `append-overtakes-reader-of-last-page` shows with a pipe. [The gain](#reproducing-the-zeros) is measured below |
| If a mapping or pipe keeps the page, write the new bytes through an internal cached descriptor | Rejected on paper. `inotify` would report `IN_CLOSE_WRITE`, on which pipelines take a file for complete |
| In that case, keep the old size and fail reads until the last close | Rejected on paper. No program could map a growing file |
| Refuse the page while this mount has a direct writable handle | Rejected on paper. `write` followed by `mmap` or `sendfile` would fail |

So the eviction gives up after 200 ms, and is not tried again for 10 s. That timeout proves nothing, and [the known issue stays](verdicts-size.md) for those cases.

## Reproducing the zeros

Random preemption rarely hits the race. `tests/faults/workloads/preempt_tail_reader.c` reads the preempted reader's kernel stack, and appends only if it is in `filemap_get_pages`.
It needs a preemptible kernel, so no test of the suite runs it. These are reads with zeros per append, on an emulated 6.1 with `preempt=full`, in runs of 4 s on a quiet file of one byte.

| Case | 69df01d7 | With the eviction |
|---|---|---|
| Another mount appends, and the reader is preempted for up to 100 ms | 9 of 25 | 0 of 21, and 0 of 32 later |
| The same for up to 400 ms | 5 of 8 | 6 of 10 |
| 100 ms, and the page is mapped | 0 of 7 | 7 of 14 |
| 100 ms, and the reader's mount appends | 4 of 8 | 5 of 15 |

The mapped case looked like a regression, so it was repeated with `pread` and 100 ms, in four virtual machines for each build, all at once.

| Case | 69df01d7 | With the eviction |
|---|---|---|
| The page is mapped, 12 runs | 56 of 143, or 39%. Single runs gave 26 to 67% | 60 of 128, or 47%. Single runs gave 17 to 75% |
| It is not mapped, 4 runs | 15 of 39 | 0 of 40 |

Every mapped run of both builds gave zeros, and the difference is not significant (p = 0.2 if appends are independent). The 0 of 7 did not recur; at 39% its probability is 3%.
69df01d7 has no mechanism for this case. Its `synchronize_once` invalidates the page and raises the size without waiting for a reference, as `run_pass` does when the eviction fails.

The first version of the eviction had these faults. Each false timeout stalled a writer for 200 ms, and suspended the eviction for 10 s.

| Fault | Correction |
|---|---|
| Pages that were kept from an earlier `open` had no padded page | Their adoption records it |
| It waited for a page that the kernel had removed | It waits only until the READ's thread has applied the reply |
| It tried to evict a page that had been refilled completely, and that a reader held while it waited for the next | A fill without padding clears the record |
| A `stat` that was answered before a fill could remove that page afterwards (from reading) | The kernel discards the reply for any changed file that has had pages |
| It missed a READ that was in progress (from reading) | It first waits for those of the last page |

Beside a loop of `sendfile`, the slowest append took 305 ms in 4 s before, and 48 ms in 15 s afterwards. For a reader outside the mount's PID namespace it stays 0.3 s.

## Mistakes

- A pass that started just before a WRITE's reply saw its caller asleep, and took that for a proof. `sendfile-returns-zero-pages` found it within 1 s.
- At first, only an interruptible sleep ended an assignment. A thread that truncated and then waited for a page in `pwrite` gave `SIGBUS` in about 1 of 4 runs.
- `stat` could report a size whose raise a later pass had only begun.
- No test reproduced the zeros of a preempted reader on an emulated 6.1 with `preempt=full`, also without the eviction. One preempted a spinning reader at random, in 72 appends.
  Another woke a `SCHED_FIFO` thread when the reader unlocked the page, in about 240 appends, with and without `page_cache`. In 6.12.124, and probably in 6.1, `sendfile` of a direct
  handle bypasses the page cache. With a cached one, 6.1 sends a GETATTR for each call, which leaves the race a very small part of its time.

## Cost

For 50 publishes, 50 reads and 50 rewrites of small files, `strace` of the mount counts the same `writev`, `statx` and `pread64` calls as for 69df01d7.

- A `stat` by another thread, between a write and the proof of its raise, reads `/proc` and may raise the size.
- Another client's change of a file whose padded page is cached costs an internal `open`, which an `inotify` watch of that file reports, and up to 200 ms in every 10 s if the page is mapped.

## Changed tests

| Test | Change |
|---|---|
| `caches/failed-lowering-gives-zeros.locked` | It required the deleted inference to succeed. It now requires `EBUSY` for the last page while the root is locked, and the exact size afterwards |
| `caches/stalled-lseek-uses-unknown-size` | Its file has a second name, because `lseek` no longer waits for a page otherwise |
| `caches/append-overtakes-reader-of-last-page` | It has three more cases. Its first case has one preparatory append instead of three |
| `mount/local-truncation-gives-zero-pages` | It no longer ignores zeros beside a truncation that takes over 50 ms |
| `TruncationTrackerTest.WaitsForTheReplyAndThenForARunnableCaller` | It checked a deleted timeout. `WaitsForTheReply` and `KernelSizeTest` replace it |
