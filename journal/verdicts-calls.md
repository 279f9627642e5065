# Verdicts: loads, split calls, `io_uring` and read-ahead

| Known issue | Test | Verdict | Evidence |
|---|---|---|---|
| A load gives older bytes than a completed read | `load-is-older-than-completed-read`, `.mapped-reader` | Fixed. The old size is no bug for a load, and open for `sendfile` | [page-permits.md](page-permits.md) |
| A split write tears a chunk | `unaligned-buffer-tears-chunk` | Fixed. Open for two writes of which one is asynchronous or untraceable, and no bug if they are asynchronous with `O_DIRECT` | [split-calls.md](split-calls.md) |
| An append lands inside a long one | `large-appends-interleave.hidden-caller`, `asynchronous-appends-interleave` | Fixed. Open for a vectored call that is untraceable, or synchronous and not decoded | The same |
| A split or cached read mixes two versions | `unaligned-buffer-tears-chunk.read`, `untraceable-read-mixes-two-writes` | No bug | ext4, below. P1 to P6 promise nothing about a read that overlaps a write |
| A ring in the program's memory, a reused entry or an untraceable caller repeats a range | `unmapped-ring-loses-position` | No fix is possible. [A second model](verdicts.md#second-readings) could not refute it | [Below](#an-entry-that-the-mount-cannot-read) |
| `io_uring` does not advance the position | `io-uring-position-never-advances`, `io-uring-reads-quiet-file` | No fix is possible on a direct handle. Both tests get `EIO` | Below |
| A plain call repeats the range of an `io_uring` call | `plain-call-repeats-io-uring-range` | A clear error | [The second review](#a-second-models-review) |
| A read repeats the range of an `io_uring` write, or the reverse | `opposite-call-repeats-io-uring-range` | A clear error. Open after an extending write, on a kernel build that does not advance the position after one | This kernel does advance it, so an error would only refuse a correct `read` after `lseek` |
| An untraceable caller's next append gives `EBUSY` | `untraceable-append-fails-beside-truncation`, `.split` | Fixed beside a truncation. The error remains beside an extension, a failover or a stall | [split-calls.md](split-calls.md) |
| An untraceable `RWF_NOAPPEND` write appends | `untraceable-noappend-write-appends` | No fix is possible | Below |
| A direct read into a mapping is lost | `direct-read-into-mapping-is-lost`, `.remapped` | From Linux 6.16, fixed for both tests, or a clear error after 5 s. Four cases of a synchronous, traceable reader are open. No fix is possible for other readers | [bug-direct-read-into-mapping.md](bug-direct-read-into-mapping.md), and below |
| Read-ahead keeps a closed file's lock | `read-ahead-of-other-thread-keeps-lock`, `.hidden-caller` | Fixed. Open for a single page of an untraceable thread that sleeps or is in another PID namespace | A thread with a synchronous READ sleeps only in `request_wait_answer`. If `wchan` names a function outside FUSE, or the thread has used 10 ms of CPU since, the READ is read-ahead and can fail |

## Reads beside a write on ext4

One process alternated two versions of a range for 1.5 s, and another read it with the same layout. The kernel was Linux 7.3. With `O_DIRECT`, the unaligned buffer and the iovecs used 512 bytes.

| Layout | Mixed reads | With `O_DIRECT` |
|---|--:|--:|
| 1 MiB, aligned | 767 of 3,283 | 66 of 1,236 |
| 1 MiB, unaligned buffer | 249 of 3,714 | 128 of 1,259 |
| 512 iovecs | 10,067 of 59,877 | 72 of 3,177 |
| 3 MiB at an unaligned offset | 297 of 2,182 | 60 of 498 |

`untraceable-read-mixes-two-writes` is deleted. `unaligned-buffer-tears-chunk.read` now checks the aligned layouts, which are still promised.

## The position

`fuse_direct_write_iter` passes every asynchronous call to `fuse_direct_IO`, which advances only a local copy of `ki_pos`. Reads behave alike. No reply carries a position.
A cached handle would advance it, but the mode is fixed at `open`, and cached handles split writes and can return padding.

Failing every asynchronous repetition would also refuse explicit offsets, which three tests require.
So a ring in the program's own memory, an untraceable caller and a reused entry stay silent.

### An entry that the mount cannot read

A program opens a file with the content `abc`, and reads one byte twice through a ring. It passes offset 0 in one history, which must give `aa`, and -1 in the other, which must give `ab`.
The kernel copies an entry when it is submitted, so both programs overwrite it before the mount reads the request.

| What the mount can see | Why it is equal |
|---|---|
| The requests | `io_kiocb_update_pos` replaces -1 by the position before FUSE runs. It sets `REQ_F_CUR_POS`, which only `io_uring/rw.c` reads. Under `strace` on Linux 7.3, the READs for 0 and -1 differed only in their sequence numbers |
| The descriptor's position | It stays 0 in both |
| The ring's `fdinfo` | It lists only unconsumed entries. In the same run it differed only in the inode number |
| The program's memory | Both have overwritten the entry |

No reply suits both histories, except an error for every asynchronous reread of offset 0. [That rule](bug-unmapped-ring-fails-aio.md) failed correct programs.
An untraceable caller shows a subset of the same evidence. For a ring in the program's memory, `fdinfo` has no address: both programs can keep one page with each entry,
and differ only in the page that they gave to `io_uring_setup`. A cached handle would advance the position, but `open` does not show that a ring will use the handle.
The argument assumes that the mount does not trace the kernel or read its memory.

## `RWF_NOAPPEND`

`fuse_write_flags` sends the file's flags and the two sync flags, but not `IOCB_APPEND`. With `O_APPEND` and a kernel size of N, `write` and `pwritev2` at N with `RWF_NOAPPEND`
therefore send equal requests. If another client has meanwhile appended at N, the first must land after those bytes, and the second on them.
Only an error suits both, and it would fail every racing append of an untraceable caller. Keeping other clients from committing without this mount's inode lock
does not help while the mount is stopped, as in the test.

## A direct read into a mapping

`invalidate_complete_folio2` ignores a page's references, and pinning a mapped page sends no request. After a store, the mount sees the same WRITE whether or not a device
or another file system still has the page pinned. A second `mmap` of a direct handle removes the page without the mount.

A search of `/proc` finds the synchronous, traceable readers of the two tests, but not AIO, `io_uring` and RDMA.

## A second model's review

A model that had not written the verdicts tried to refute them.

| Claim | Attempt | Result |
|---|---|---|
| Mixed reads are no bug | On ext4, a `pread` of 1 MiB ran beside two `io_uring` writes of 512 iovecs | It stands: 110 of 600 reads were mixed, and 289 with `O_DIRECT`. The deleted test and the former `.read` were expected failures, so no passing check was lost |
| Two split writes may mix | The same run, with a read after both writes | ext4 mixed 61 of 600 results with `O_DIRECT`, and none without. So the row stays |
| No fix for the position | Looked for a reply or an `open` flag that advances it | It stands. But a plain call afterwards can be refused, at the price of refusing one after `lseek`. It now gives `EIO` |
| The other silent `io_uring` cases | On paper: refuse each asynchronous repetition at the file position | Open. A server that reads a file from offset 0 for each request, or a database that rewrites page 0, would fail |
| No fix for `RWF_NOAPPEND` | Read `fuse_write_flags`, and looked for one content that suits both histories | It stands. After the other append has returned offset 0, an append must give `bba`, and the write `ab` |
| No fix for a direct read into a mapping | Followed both tests' removals. Each waits for the WRITE of the modified page, also the one that `mmap` starts | Refuted for these tests. The mount could delay that reply while `/proc` shows a read into the page, and `direct-read-ends-during-writeback` shows that the bytes are then saved. Scanning only the file's openers would be cheap, but misses their children. It was built later, with an error at its timeout. No request or `/proc` entry names the pages that AIO or RDMA has pinned |
| The old size is used during a change | Read the statement of mmap(2) on resized files | No bug for a load: the effect on added or removed pages is unspecified, and P3 covers only calls that have returned. Open for `sendfile` |
| An untraceable vectored append | On paper: a turn for each request of 256 bytes | Open. A new call and a continuation send equal requests, so ordinary log appends would get `EBUSY` beside a truncation |

It found two regressions against 69df01d7.

| Find | Cause | Test |
|---|---|---|
| `pread` gave `EIO` in 120 of 38,855 calls of a process with an unused, unmapped ring | A signal had made the caller runnable, so it counted as asynchronous after 200 µs. The guard now waits for it before it refuses | `unused-ring-fails-plain-read` |
| An AIO append of one request gave `EBUSY` beside a truncation | It continued the turn of the previous call. An untraceable caller still does, which is a known issue | `asynchronous-appends-interleave.truncation` |

**A failed first version.** To refuse a plain call, the guard read `/proc` at every transfer, and a cached read of 16 bytes took 18 µs instead of 9 to 11.
It now does so for a handle's first transfer, and for all once a rewind has caused a search of the queues. That read takes 12 µs with and without the change.

Four mounts then stored, wrote, loaded, read and called `sendfile` on two files for 45 s, while leaders were killed and leaders and mounts were paused.
No result was older than a completed call, and the longest call took 3.6 s, beside a pause of 3.5 s. A run with `page_cache` on an emulated Linux 6.1 had no such result either.
