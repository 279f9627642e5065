# Verdicts: loads, split calls, `io_uring` and read-ahead

| Known issue | Test | Verdict | Evidence |
|---|---|---|---|
| A load gives older bytes than a completed read | `load-is-older-than-completed-read`, `.mapped-reader` | Fixed. Open for the size | [page-permits.md](page-permits.md) |
| A split write tears a chunk | `unaligned-buffer-tears-chunk` | Fixed. Open for two writes of which one is asynchronous or untraceable | [split-calls.md](split-calls.md) |
| An append lands inside a long one | `large-appends-interleave.hidden-caller` | Fixed. Open for an unidentified vectored call | The same |
| A split or cached read mixes two versions | `unaligned-buffer-tears-chunk.read`, `untraceable-read-mixes-two-writes` | No bug | ext4, below. P1 to P6 promise nothing about a read that overlaps a write |
| A ring in the program's memory repeats a range | `unmapped-ring-loses-position` | A clear error, except with `O_DIRECT` | 69df01d7 read `a` twice |
| `io_uring` does not advance the position | `io-uring-position-never-advances`, `io-uring-reads-quiet-file` | No fix is possible on a direct handle. Both tests get `EIO`. The silent cases are open | Below |
| An untraceable `RWF_NOAPPEND` write appends | `untraceable-noappend-write-appends` | No fix is possible | Below |
| A direct read into a mapping is lost | `direct-read-into-mapping-is-lost`, `.remapped` | No fix is possible in general | Below |
| Read-ahead keeps a closed file's lock | `read-ahead-of-other-thread-keeps-lock` | Fixed. Open for a thread that stays busy or is untraceable | A thread with a synchronous READ sleeps only in `request_wait_answer`. If `wchan` names a function outside FUSE, the READ is read-ahead and can fail |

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

Failing every asynchronous repetition would also refuse explicit offsets, which three tests require. So that rule applies only where the entry cannot be read:
the process has a ring that it has not mapped, and the range starts at a descriptor's position. An untraceable caller, a reused entry and a plain call afterwards stay silent.
The last equals a call after `lseek`, which sends no request.

## `RWF_NOAPPEND`

`fuse_write_flags` sends the file's flags and the two sync flags, but not `IOCB_APPEND`. With `O_APPEND` and a kernel size of N, `write` and `pwritev2` at N with `RWF_NOAPPEND`
therefore send equal requests. If another client has meanwhile appended at N, the first must land after those bytes, and the second on them.
Only an error suits both, and it would fail every racing append of an untraceable caller. Keeping other clients from committing without this mount's inode lock
does not help while the mount is stopped, as in the test.

## A direct read into a mapping

`invalidate_complete_folio2` ignores a page's references, and pinning a mapped page sends no request. After a store, the mount sees the same WRITE whether or not a device
or another file system still has the page pinned. A second `mmap` of a direct handle removes the page without the mount.

Searching `/proc` at each writeback could find the synchronous, traceable readers of the two tests. It costs about 16 µs for each thread of the host, for each page that moves,
and still misses AIO, `io_uring` and RDMA. It was not built.
