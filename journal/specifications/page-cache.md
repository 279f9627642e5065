# The page cache and mappings: specification

The rules and limits of release 0.4.0, case by case. [The manual](../../docs/page-cache.md) has the overview.

File content is coherent across mounts, with no option. That covers `read`, asynchronous reads, `sendfile`, `splice`,
`copy_file_range`, execution and mappings. [POSIX behaviour](../../docs/posix.md) lists the cases that the kernel decides alone.

## Which descriptors use the page cache

| `read` and `write` with | Default | With the option `page_cache`, before Linux 6.6 |
|---|---|---|
| `O_RDONLY`, on a quiet file, where direct I/O could break the caller | Page cache | Page cache |
| Any other `O_RDONLY` | Direct I/O. Before Linux 6.6 a shared mapping fails with `ENODEV` | Page cache |
| `O_RDWR` | The same | Page cache |
| `O_RDWR` and `O_APPEND` | Direct I/O | Direct I/O. A shared mapping fails with `ENODEV` |
| `O_WRONLY` or `O_DIRECT` | Direct I/O | Direct I/O |

From Linux 6.6 on, the option has no effect.

A file is quiet if its change time is 3 s old by the servers' clock, and it is not open for writing on that mount. Direct I/O could break:

- Before Linux 6.6, every caller, because it allows no shared mapping.
- After Linux 6.12, a caller that the mount [may not trace](../../docs/mount.md#permission-to-trace), because its `io_uring` reads would [silently repeat a range](posix.md#differences-from-a-local-disk).

The choice is made at `open`, and holds for the descriptor's life.

Direct reads and writes are atomic within each aligned MiB, with [exceptions for long calls](#calls-that-the-kernel-splits). Through the page cache, a read can see part of a concurrent write, as on ext4.
Beside an append, it can [rarely return zeros](#the-kernels-size) from the former end of the file to the end of that page.
The kernel also splits a write through the page cache at its first partial page. `O_DIRECT` avoids both, and needs no alignment.

Before Linux 6.6, a `write` through the page cache can fail with `EBUSY` while the mount lowers the kernel's size of the file.
That happens when another client shrinks the file, and after a watch has expired. The call can be repeated.

Mappings, `sendfile` and `splice` use the page cache with any descriptor.
The pages of an unchanged file are kept across `close` and `open`, so a node has one copy of it. Each `mmap` of a descriptor with direct I/O removes them.
Whenever the kernel sees a new size or modification time, it removes all pages of the file. That includes a `stat` after this mount's own write,
unless the mount has a [page lease](#shared-writable-mappings) on the file.

`st_blksize` is 1 MiB for an empty file, so that writers use large buffers. Otherwise it is 16 KiB, because Python reads that much after each seek.

## Calls that the kernel splits

The kernel sends at most 256 pages in one request, and each iovec takes at least one. So it splits 1 MiB from `malloc`, any longer call, and one with over 256 iovecs.

| Call | Synchronous, and the mount may trace the caller | Otherwise |
|---|---|---|
| Read | Each part is atomic. As on ext4, the call can see part of a concurrent write | The same |
| Write at an offset | Atomic within each aligned MiB | Each part is atomic within each aligned MiB |
| Append | Atomic up to 64 MiB, and contiguous beyond that | Contiguous, if it has one buffer, or is asynchronous and the mount may trace the caller. Up to Linux 6.12, only `O_DIRECT` makes it asynchronous |

A contiguous append becomes visible in parts, and other appends wait until it has returned. Truncations wait for up to 2.5 s. If a write at an offset or `fallocate` extends the file meanwhile,
or an append or truncation gets past it, as during a failover or a stall of 2 s, it ends with a short count or `EBUSY`. An append that directly follows an untraceable caller's append of over 1,020 KiB can get that `EBUSY` too.

## Direct reads into a mapping

The kernel can remove a mapped page while a direct read is filling it: for another client, or for a further `mmap` of the file. From Linux 6.16, the mount delays that removal
until a synchronous read from another file system has ended. After 5 s it reports [lost stores](#lost-stores) instead, also for an unrelated buffer that it could not check before the read ended. It misses the read, whose bytes are then lost, in these cases:

- The read is asynchronous or untraceable, or its thread is not sleeping in direct I/O, as during a page fault on another part of its buffer.
- No live thread of the reader's process has opened the file with `O_RDWR` or loaded one of its pages into the cache.
- `msync` or background writeback has saved the page since the read began.
- The `mmap` comes from a thread other than the last one that opened the file with `O_RDWR`.

## Watches

A mount watches every file that is open on it. A write, truncation or `fallocate` returns only after every other watching mount has
removed its outdated pages and given its kernel the new size. Each `read` from the page cache also needs the file's [current attributes](caching.md#names-and-attributes-in-the-kernel).

A kernel has pages only under a page permit or a [writable page lease](#shared-writable-mappings). The leader recalls the other mounts' permits before it commits a change,
so no load or `sendfile` gives older bytes than a completed read. The size follows the commit: until the change returns, they can use the old one.

| Case | Cost of page permits |
|---|---|
| No other mount has pages of the file | None |
| A mount first caches a page, or reopens a file whose pages it has kept | One request, unless a proxy leases the file's attributes |
| Another mount has pages | The change takes one more round trip. Page faults wait until it has committed |
| That mount is stopped or cut off, or the leader has just changed | Page faults wait as long as the change does: up to 2.9 s |
| A writer stalls in a write beyond the first MiB | Page faults wait 0.5 s, or 10 s if it has already repeated a write. It then repeats the unfinished part |

| Watch | Term | Cost |
|---|---|---|
| Unlogged, for the first 0.2 s | 0.25 s | One request at `open`, and one every 0.1 s |
| Logged | 2.4 s | One log entry, or none if a create or write logs it. One [heartbeat](caching.md#heartbeats) a second for all watches, and one request if a watched file has changed |
| On a file whose attributes a [proxy](../../docs/caching.md) leases | The lease's | No request to the owner. One to the proxy about every 0.4 s, for all such files |

A change of such a file first makes each mount that has it open request a watch from the owner. Those mounts return to the proxy some seconds after the last change.
An `open` waits for a commit only if another mount has written the file, and has it open or closed it within 1.5 s without a further change on that set.
A file of up to 32 KiB arrives with the watch of a read-only `open`.

If four other mounts or more watch a file, an append waits
50 µs for each watcher, and the appends of that period share one notification.

| Event | Effect |
|---|---|
| A watching mount reads into its page cache from a set that does not answer | A change waits about 1 s. The mount then discards that read and repeats it |
| A watching mount is slow to remove its pages | A change waits for it. After `request_timeout` it fails with `ETIMEDOUT`, although it has taken effect |
| A watching mount is dead, stopped or cut off | A change waits at most 2.9 s. If that mount has a page permit, it waits 4 ms more for each MiB of the file beyond 64 MiB, up to 30 s |
| Failover, handover or slot handoff | See [Caching](caching.md#failures) |
| A mount's watch expires | Its watchdog process removes the pages and marks the size as unknown. Calls and page faults then wait for the mount. A page fault gives `SIGBUS` after about three times `request_timeout`, because the kernel repeats its read |
| A mount is killed | The same, and they fail |
| The watch expires on a file that is open for writing | The watchdog takes the inode's lock through `/proc/PID/fd`, for 1,024 files with a known appender and from Linux 6.16 up to 256 others. It searches the last thread that opened the file for writing, and then all processes. Appends wait for the corrected size |
| An append gets past that lock, or the watchdog finds no descriptor | It fails with `EBUSY` if the size has changed meanwhile, or if the file is also open for reading |
| The mount stops just before a reply, until its watch has expired | The call waits for a new watch, and its change is not repeated. So does an `open` with `O_APPEND` |

The watchdog has these limits:

- Its work grows with the number of open files and mapped pages, and a server waits only for the estimate above, and not after a failover. With tens of GiB of mappings, or about 100,000 open files
  (fewer on a busy host), a stopped or cut-off mount can serve old pages and sizes until it has finished.
- A modified page of a mapping stays in the kernel until the mount answers its writeback. On a fenced mount, `sendfile` and `splice` can read its lost stores until then.
  If it is the file's partial last page, they also use the old size.
- It has 3,072 threads. It needs about two for each such page, and at least one for each file with a locked page. Beyond that, old pages can remain until the mount answers.
- A caller can be preempted in the kernel after its reply, until the watch has been expired for 0.45 s. `lseek` with `SEEK_END` then uses a size of 2 PiB.
  A change of attributes or `link` restores the old size until the watch is renewed.
- `statx` with `AT_STATX_DONT_SYNC` reports an unknown size as 2 PiB.

## The kernel's size

The kernel applies a size in the thread of the call, at any time after the reply. The mount relies on a size only after a proof: from `statx`, the inode's lock,
or the state of that thread. For the first two it must reach the file, by a path, a descriptor in `/proc` or, with `CAP_SYS_ADMIN`, a new detached mount.
So it cannot reach a file whose descriptors it may not use if it is unprivileged and lazily unmounted, or while its root is locked. A file that is being opened has no descriptor yet.

| Event | Effect |
|---|---|
| A file has shrunk, or a watch has expired | Reads of the last page into the page cache wait until the kernel has the size |
| Another client's truncation overtakes a write, `fallocate` or change of attributes | They also wait for that call. If they block its proof for 1 s, they fail with `EBUSY` or `SIGBUS`. For a writer outside the mount's PID namespace, that is likely if the last page is in use through a mapping or `sendfile` |
| The mount cannot reach the file, or the kernel ignores the smaller size for 2 s, as during a stalled truncation or `fallocate` | Those reads fail in the same way until the size is applied. Cached `read`, appends and `SEEK_END` give `EBUSY`, and so does `stat` during such a truncation |
| Another client extends the file while a change of attributes or a `link` stalls after its reply | That client waits for the call, and gets `ETIMEDOUT` after 15 s. Reads of the new content into the page cache fail after 3 s |

A reader of the page cache can keep the partial last page while the file grows, and then return its padding. So before another client's change, the mount opens the file,
which an `inotify` watch of that file reports, and evicts that page once no reader has it. It cannot in these cases:

- The file is open for writing on this mount, or the mount may not read it or cannot reach it.
- A mapping, pipe, socket or reader keeps the page for 200 ms. The change waits that long, and the mount makes no further attempt for 10 s.
- The kernel has removed the page itself, as after a truncation, in `mmap`, or in a `stat` of a changed file with several names.

The same wait and pause occur if the mount's root is locked, or if the page is gone and its last reader stays busy or is outside the mount's PID namespace.
A watch of a directory reports that `open` only if the mount's root is locked or cannot be reached.

## Shared writable mappings

Mappings on different hosts behave as shared memory. A store is visible to every later load or `read` on any client, without `msync`.
Atomic instructions work, and so does SQLite in WAL mode. A futex wakes only the threads of its own mount. Stores are durable after
`msync` with `MS_SYNC`, or `fsync`.

A mount takes a page lease when it caches a page of a file that it has open with `O_RDWR`. It keeps the lease until those descriptors
and mappings are closed. Meanwhile only one client at a time holds each 4 KiB page, for reading as well as writing.

| Case | Cost |
|---|---|
| One mount uses the file | Three log entries in all |
| A page moves to another client | Two commits, and one more if it was modified |
| A write, truncation or `fallocate` starts beyond the first page | One read of the size. If it extends the file, the former last page moves to its client |
| Failover or migration | A delay of up to 1 s. Page leases are in the replicated log |
| A holder is silent for 12 s and another client needs one of its pages | The holder is fenced. Its unsynced stores are lost, and its next `msync`, `fsync` or `close` fails with `EIO`. See [Lost stores](#lost-stores) |
| A holder cannot release a page because it cannot reach another set | It is fenced after 11 to 14 s if that set answers the file's leader. A failover restarts the period, and the holder's silence does not count. If the set is down, or its queue explains a silence of over 12 s, the others wait |
| A file grows while a mount still applies a smaller size | The change waits for that mount. After 15 s it fails with `ETIMEDOUT`, although it has taken effect |
| That mount reads into its page cache from a set that does not answer | The change waits about 1 s, or 5 s if the read starts below the smaller size. In that case, reads into the page cache beyond that size fail after 3 s, until the first read has ended |
| A mount with modified pages extends the file with `truncate` while another client shrinks it | The call can fail with `EBUSY` after 3 s if the mount has modified a page at or beyond the smaller size. If it has only read such a page, both calls can take 2 s |
| A page moves to another client, before Linux 6.16 | The mount opens the file to check for writeback, which an `inotify` watch of that file reports. If its user may not read the file, it waits for the inode's lock instead. Reads of the page that block this for 5 s fail with `EBUSY` or `SIGBUS`. The check needs no path or privilege. If it fails 20 times, as without free descriptors, the stores [count as lost](#lost-stores) |
| Two mounts with modified pages truncate the file at the same moment | Each mount recalls the other's pages first. It cannot if it may not trace the caller, or if the call follows a `write`. Then, or if stores take the pages back at once, one call or both may fail with `EBUSY` after 15 s |
| A mount shrinks and then extends a file, while it and another mount store to its pages | The extension can take 5 s |
| A read-only client does not release a page | After 12 s its renewals are refused, and 12 s later it is fenced. A failover restarts the first period |
| More than 64 clients use such a file | The others wait for one to finish |

### Lost stores

A fence, the expiry of the holder's locks, a failed writeback or a forced unmount returns pages to their last saved content. Programs that shared those pages must not continue from it:

| Access to an affected page | Result |
|---|---|
| A page fault on a mount that had the file mapped beside the holder, or on the holder's mount | `SIGBUS`, until that mount has no descriptor or mapping of the file. `sendfile`, `splice` and cached reads there give `EIO` |
| A page fault on a mount that holds a lock on the file, if the file has been locked without interruption since the holder's last action | The same. An action is to acquire a lock, or to acquire or release a page. The locks can be those of any clients |
| Any other mapping, and direct reads and writes on any client | They use the last saved content |

On a full set, a writeback uses [a part of the reserve](space.md#writeback-of-mappings), and fails with `ENOSPC` beyond it.
A fence affects the pages of the holder's lease. They include its read-ahead and, for the file's first holder, every page that no other client has requested.
The 32 longest ranges of other pages stay usable. A failed writeback or a forced unmount affects every page.
A silent holder is fenced when a client needs one of its pages, or at a page request for the file after 300 s without a change of the leader.
`mmap` with `MAP_POPULATE` does not return while a page fault would give `SIGBUS`, because the kernel repeats the read until it succeeds or the process is killed.

The servers cannot know whether a fenced holder had modified a page. If it returns and had not, page faults succeed again.
A mount whose connection ends before the kernel has released a mapped file always reports a loss. That can include the last file of a lazy unmount.

A SQLite process in WAL mode thus ends with `SIGBUS` when a host that used its database is fenced. So does a new one, until all earlier connections have ended and
the fenced host's locks have expired. The next connection then recovers every committed transaction.
