# Coherent pages, sizes and mappings

## Problem

Release 0.2.1 opened files with direct I/O and assumed that the kernel then kept nothing. It keeps a size, and the pages of
mappings and `splice`. SQLite in WAL mode on two mounts kept 51 of 100 commits, `pwrite` beside a mapping lost synced bytes, and
`sendfile`, `copy_file_range`, asynchronous reads and `RWF_APPEND` used an old size.

The design comes from `fs/fuse` of Debian's Linux 6.1, `mm/filemap.c` of 6.12, and `fs/fuse/file.c` and `notify.c` of mainline at
`637315cb`. That commit's `dir.c` and `inode.c` were not available. All timings are from one 32-core machine at a load average of 70 to
130 from other jobs, so only ratios and CPU times mean anything.

## Telling the kernel of another mount's change

| Option | Result |
|---|---|
| Validate before each `read` | Kept for cached reads. `splice`, `copy_file_range`, faults and appends send no such request |
| A read lease on each open file | Rejected on paper. Its recall precedes the change, and the kernel needs the size after it |
| A logged registration at `open` | Rejected: two log entries for each small read |
| An unlogged watch, notified after the commit and before the writer's reply (chosen) | One read request at `open`, none at a create |

A new leader does not know the unlogged watches. Their term is therefore 250 ms, which it waits out, and a file that stays open for
2 s is listed in its inode. That wait would have stalled every publish that spans a handover. Other sessions' watches on a new,
unchanged file are listed at once, so its creator's writes need not wait.

Every appender of a shared log would notify every other. Refusing append-only watches beyond four gave wrong positions, so
[appends share notifications](kernel-limits.md#the-position-after-an-append-on-many-mounts).

`notify_store` of the last byte raises the size, but would overwrite a store. The mount passes a null buffer: the kernel raises the
size and then fails the copy. No notification lowers the size, so an own thread looks the file up under a private name.

## Zeros beyond the end

The kernel pads a short READ with zeros. It lowers its size only if no attribute changed since the request, and an invalidation counts
as such a change. So a short reply waits until the kernel's size is right. With that, none of 124,000 cached reads returned padding
during 4,116 truncations by another mount, nor of 73,000 during 3,826 on the same mount. 25 of 84,217 `sendfile` calls did, each in the
page that a truncation cut. `sendfile` passes pages by reference, and a truncation zeroes that page in place.

Three mistakes showed with a stopped mount. The lookup that lowers the size waits for a page's READ, and then zeroed the fresh page.
The READ's renewal of the watch waited for that lookup, which deadlocked. Lowering to the last known size gave a false end of file.

That lookup also waited under the root directory's lock, which blocked the next one for good. Six processes that store, append and
truncate on two mounts found it within 35 s. The kernel now discards the LOOKUP's attributes, and a GETATTR lowers the size. Stalls
of one watch term remain in that workload.

The kernel holds back writeback during a truncation. Two truncating mounts can therefore wait for each other's modified pages, which a
timeout ends with `EBUSY`. At 2 s it also fired without a deadlock, in an emulator, so it now outlasts the fencing of a holder.

## Writable mappings

The daemon sees neither `mmap` nor the first store, so any page that is cached beside an `O_RDWR` descriptor may be modified.

| Option | Result |
|---|---|
| Write back only the bytes that differ from a copy | Rejected on paper. It doubles the memory, and atomic instructions lose updates |
| Refuse the second mount's mapping | Rejected on paper. The choice is made at `open`, and the first mount's pages still need a recall |
| Exclusive page leases in the leader's memory | Rejected on paper. A failover would need a grace period and a reclaim protocol |
| Exclusive page leases in the inode (chosen) | Two commits for each move. Failover and migration need no code |

A sole holder gets the whole file, so read-ahead stays on. Its deadlock is that an invalidation waits for a locked page whose READ
waits for a lease. That READ proves that the page is absent, so the invalidation starts again without it, on another thread.

A page was first kept for 1 ms after its fill. A test of contended counters then had not finished after 4 minutes in an emulator.
The page is now kept for as long as a release takes. That test is still too slow there, so the gain is not measured.

Before Linux 6.16, writeback sends a copy, for which an invalidation does not wait. A `notify_retrieve` of no bytes serves as a barrier
in the request queue. A writeback that still comes late is refused with `EIO`. That barrier was too weak for a recall:
see [page-cache-deadlocks.md](page-cache-deadlocks.md), which also has the whole wait-for graph.

`holetest -w` on 8 MiB, the core of xfstests generic/346, took 8.8 s and found 3 errors with 0.2.1. It now takes 9.9 s and finds none.

A read-only client could renew a lease and never release it. The leader now refuses its renewals once it has blocked one request for
12 s, so the rule for silent holders fences it. Fencing it at once would need a new argument for its cached pages. The limit does not
apply to other roles: a write that waits for a failed set would get `EIO` instead of a delay.

## Cached reads by default: built, and withdrawn

The first version read through the page cache with every `O_RDONLY` descriptor. It was coherent, but the promise checker found reads
that mixed two versions. The kernel copies page by page and never says where a call ends. Caching only files that were unmodified for
a minute hid that from the checker, until a client's clock was wrong. Reads are direct again wherever the kernel can map such a
descriptor. Commit "Read recently modified files with direct I/O" has the rule by age.

A file of 192 MiB, read on a second mount, in three alternating runs. CPU time is that of the caller and the mount's event loop:

| MB/s, and ms of CPU for each MiB | 0.2.1 | Now | With `page_cache` |
|---|---|---|---|
| Writes of 1 MiB | 344, 370, 314; 0.7-1.0 | 218, 360, 345; 0.8-1.2 | 232, 343, 411; 0.7-1.1 |
| Reads of 1 MiB | 749, 797, 857; 0.6-0.7 | 344, 711, 927; 0.6 | 354, 725, 734; 1.2-1.4 |
| Reads of 128 KiB | 689, 327, 388; 0.8-1.3 | 1,160, 448, 471; 0.5-1.2 | 464, 441, 398; 1.8-2.0 |

| Server requests, as root | 0.2.1 | Now |
|---|--:|--:|
| Publish, of which 3 are mutations | 6.2 | 6.2 |
| Read a small file once | 2.1 | 4.1 |

One of the two new requests is the kernel's permission check, and the other is the watch.

Cached reads pay only with attribute timeouts. To be atomic too, a change must wait for the reads in progress, as it would for those
timeouts. Quiet files were later cached without that wait: see [quiet-files.md](quiet-files.md).

Before Linux 6.6 the page cache was at first the default, because shared mappings need it there. A cached write beside another mount's
truncation then lost data in 12 of 12 runs. Direct I/O is now the default on every kernel, as in 0.2.1, and such a mapping fails instead.

## A stopped or killed mount

A stopped process cannot remove pages, so a watchdog process does when a watch expires. It also raises the size beyond any file's,
which makes the kernel ask at the old end. Beside an `O_APPEND` descriptor, whose position would be absurd, it first blocks appends.

A thread that waits for a page lock cannot be killed, and keeps `/dev/fuse` open. Such threads hold only a clone of the device, and
the watchdog fails the unread requests. It also removes the pages, or `sendfile` would go on succeeding. It costs 6 MB for each mount.

## What the kernel decides alone

[kernel-limits.md](kernel-limits.md) has each case, with its attempts.

After a failed extending `O_DIRECT` or asynchronous write, `fuse_direct_IO` truncates the file to the kernel's size. That could remove
another mount's append, so the mount recognizes the call in `/proc` and refuses it.
