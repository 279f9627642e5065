# The cases that the kernel decides without the mount

## Problem

After the mount's redesign, `docs/posix.md` still listed cases that lost data or gave a wrong result. Each should be right or fail.
The functions named here are those of Debian's Linux 6.1.197 or 6.12. Runs are on Linux 7.3, whose source was not available.
Timings are from one 32-core machine at a load average of 60 to 90, with both versions running at once.

## `RWF_APPEND` that the mount cannot see

`generic_write_checks_count` takes the offset from the kernel's size, and `fuse_write_flags` omits the flag. Two mounts kept 110 of 200 records.

| Option | Result |
|---|---|
| Read the request from the caller's memory | Rejected on paper. An `io_uring` entry may be reused by then, and it needs permission to trace |
| Fail every such write if the size has changed | Rejected on paper. Writers of disjoint ranges would fail |
| Treat a size as possible for 50 ms after it was replaced | Rejected on paper. An overwrite of an append that had returned would fail |
| An append with an expected size, and a barrier (chosen) | No record is lost. Disjoint writers and later overwrites succeed |

If the size differs, the write goes on only if the file extends beyond its range and has zeros there. An append can then be ordered before the
other change. Appended zeros looked like a hole too, and 1,488 of 1,700 were overwritten. The block map is not exact to the byte. So the
leader remembers by which ranges a watched file has grown without an append, and only those qualify. The first version counted a write lease
holder's writes, and the simulator showed that these can be appends. Writes of 3 MiB overwrite nothing either, but can fail after their first request.

A replaced size stays possible until a thread of the mount has acquired the inode's lock, under which the kernel takes the offset. It sets a
default ACL, which `set_posix_acl` refuses for a regular file, under that lock and with no request. Beside another mount's `O_RDWR` descriptor, the
median append went from 4.6, 4.0 and 4.0 ms to 8.6, 7.5 and 6.8 ms. Read-only and `O_APPEND` descriptors need no barrier.

## `copy_file_range`

`__fuse_copy_file_range` discards the destination's pages after the reply, with their stores. Refusing the request only beside an `O_RDWR`
descriptor would leave a race with a later `open`. The mount no longer implements it, and the kernel copies by `splice`.
`cp` of 128 MiB took 1.29, 1.01 and 1.01 s before, and 1.33, 0.95 and 1.00 s after. That load can hide a cost: [mount.md](mount.md) measured 1.2 to 1.8 times.

## The old size during a change of leader

The watchdog leaves a size alone for 0.7 s after a reply, but a new leader waited only 0.3 s. A shorter delay would let a throttled `stat`
report the watchdog's size. The leader now waits 0.96 s.

Counting that delay from each reply was wrong. A late message restarted it, and an `fsync` every 20 ms kept a cut-off mount's size indefinitely.
The size now expires 0.45 s after the watch, which counts from the sending of its request. A reply with a size first renews an expired watch, and
fails if it cannot. The size stays unknown until a renewal succeeds; before, a timeout restored the last known one, and an append could wait for ever.

## An unanswered READ blocks the watchdog

`invalidate_inode_pages2_range` locks each page in order. One READ that a stopped mount had not answered kept every later page and the old size:
`sendfile` returned old bytes and a false end of file. The watchdog cannot know which pages are locked, so it bisects each range whose invalidation
blocks. That costs about two waiting calls for each locked page.

With 4,000 pages of read-ahead, that exceeded both the threads and the time.

| Option | Result |
|---|---|
| `POSIX_FADV_DONTNEED`, which skips locked pages | Rejected on paper. It needs another process's descriptor, and skips mapped pages too |
| Abort the connection | Rejected on paper. A short pause would end the mount |
| Fail the READs once a bisection needs too many calls | Built first. It passed with READs of 128 KiB, and left an old page with 4,096 READs of one page. It also turns waits into `SIGBUS` |
| List the READs, and skip their pages (chosen) | Both cases pass, and no call fails |

The watchdog shares the mount's open device. At the first blocked call of an expiry, and after every 32 more, it moves the kernel's queue into a shared ring of 256 MiB, which the mount
reads first. The mount lists the READs that it has read itself. READs behind a full ring are still found by bisection.

Under a writable page lease, any locked page kept the old size, because a greater one exposes the padding of a valid last page.
The watchdog now waits only for that page, and only if no READ has locked it.

## A reply that a stop delays

`fuse_do_setattr` applies the reply's size even after the watchdog's raise. A GETATTR's is discarded, and `lseek` then returns the watchdog's.
A check of the clock cannot exclude a stop after it. A `SIGCONT` handler would miss a freezer, a debugger and starvation.
`DeadlineWriter` arms a timer, whose handler empties the vector of the write. A late GETATTR is handled again. Any other late reply becomes `ETIMEDOUT`,
because repeating a truncation could remove another client's write.

Such a reply for an open file costs three more system calls, and cannot use the [reply thread](reply-thread.md). With the option `page_cache`, that
includes the GETATTR of each `read`. The cost is not measured.

## `stat` during `truncate`

These were the first two designs. [size-lowering.md](size-lowering.md#closed-files) has the one that replaced both.

The mount found `truncate` in `/proc` at its permission check, and opened the file until the call had ended. That cost one read of `/proc` for
each GETATTR of a closed file. Beside failing truncations and another mount's appends, 2 of about 60,000 sizes were old before, and none of 34,904 after.
Those counts are too small to prove the fix. Raising a closed file's size before every reply was rejected on paper: a late raise would undo a truncation.

A caller that the mount may not trace could be truncating after any GETATTR. Opening the file each time would cost a watch for each `stat`.
The mount opened it only when another thread got a different size within 5 s. With two truncating threads, a size was old after 192 appends before, and never in 1,000 after.

## The position after an append on many mounts

`fuse_direct_write_iter` sends nothing before it takes the offset, so every appending mount needs a watch. Skipping the mounts with an append in
flight was rejected on paper: one may open a reader meanwhile. The appends within 50 µs for each watcher share a notification instead. That bounds
a file's pushes at 20,000 a second. Appends of 100 bytes a second, in three alternating runs at a load average of 16 to 52:

| Mounts that append, of those with the file open | Before | After |
|---|---|---|
| 4 of 4 | 1,105, 364, 412 | 2,359, 447, 450 |
| 8 of 8 | 2,608, 700, 380 | 3,281, 669, 758 |
| 32 of 32 | 4,715, 2,153, 818 | 4,017, 1,443, 1,794 |
| 1 of 32 | 533, 167, 155 | 164, 79, 79 |

Library sessions have no watches. In one run each, 1,000 of them appended 5,804 records a second before and 9,373 after, which is noise.

## A stopped mount with an `O_APPEND` descriptor

Reads and `generic_write_checks_count` use one size. Reads need it raised, which gives an append a wrong position.

| Option | Result |
|---|---|
| Fail every append that has the raised size | Rejected on paper. Logs would fail in every outage |
| Make the kernel restart the call | `fuse_dev_do_write` refuses `ERESTARTSYS` |
| Keep a descriptor in the watchdog | Rejected on paper. `umount` would fail just after the last `close` |
| Find a descriptor in `/proc`, and hold the inode's lock (chosen) | `vfs_removexattr` checks permissions under that lock, and so waits for a GETATTR |

Appends that already wait for the lock get it before the watchdog. So its holder's reply waits until the size is right. The first version missed a
correction in progress, and 25 appends failed in six outages of 3 s. Now none of 40,855 does, and every position is right.

That lock fails for a descriptor that the watchdog cannot find, and after a timeout. `setfl` sends no request, so `O_APPEND` from `fcntl` is unknown until
its first write. Positions were 4 or 2 PiB instead of 7. Correctness therefore no longer depends on the lock. The size is raised on time if the file has a
reader, and an append with that offset fails. Without a reader it is not raised, and an append fails only if the size has changed. An append that was
queued before the expiry must not fail, and a stopped mount does not know when a request was queued. So the watchdog puts a marker into the kernel's queue.
The first marker was a retrieval from the root, and the promise checker found the resulting `EBUSY`. In recent kernels `fuse_notify_retrieve` refuses a directory.

## `syncfs`

See [syncfs.md](syncfs.md).

## Calls through the mount point

The mount's threads opened the mount point by its path. When another mount covered it, the retraction of a failed create unlinked that file
system's file. They now check the device, search `mountinfo` if it differs, and never cross a mount. With `CAP_SYS_ADMIN` they walk a detached
copy from `open_tree`, which `umount` does not count. The barrier above does not, to spare each append a change of the mount table. `close` waits for it.

## Direct reads into a mapping

The mount finds the buffer from the caller's system call, vectors included.

| Option | Result |
|---|---|
| Check the pages in `pagemap`, and fail with `EBUSY` | Built first. It missed a page that was replaced before the request arrived, or removed after the check |
| Delay removals until the reply | Rejected on paper. `fuse_file_mmap` and `fuse_direct_io` remove pages themselves, and two mounts that read each other's pages would deadlock |
| Store the content through `/proc/ID/mem`, read it back, and then reply (chosen) | The read succeeds, whichever page the kernel has pinned |

A pinned page is modified, so its removal needs a writeback. Each thread is therefore checked once after each writeback, and the mount no longer counts
its removals. Before Linux 6.16 a writeback copies the page before the mount sees it. Every direct read is then checked while a file on the mount has
cached pages and an `O_RDWR` descriptor. That cost is not measured.

The test of this deadlocked a mount. After an asynchronous READ, `fuse_aio_complete_req` locks the buffer's pages inside the daemon's `write`.
`fuse_launder_folio` held that lock and waited for a writeback, which the blocked event loop could not read. A request does not say whether it is
asynchronous. So while a file may have a writable mapping, a new thread writes the reply to each direct READ. Giving up `FUSE_ASYNC_DIO` would
serialize AIO on every mount, and was rejected on paper.

## Calls that send only a GETATTR

`access`, `chdir`, `inotify_add_watch` and the use of a FIFO or socket send only the GETATTR of their permission check. The mount identifies them in `/proc`.
It knows only the system call numbers of its own architecture.

Under root squash it repeats the check, and `fuse_permission` returns its error. For `access` to a directory, a thread resolves the caller's path, because
the request does not say that it is for the last component. A FIFO or socket is refused to an unidentified root.

A create in a watched directory commits before the reply to MKNOD, after which the kernel reports it. Doing so everywhere would cost two thirds of the
creates ([directory-lock.md](directory-lock.md)). Finding the watches costs a read of `/proc` for each GETATTR of a directory. Publishes a second on one mount,
in alternating runs of 1 s at a load average of 12 to 24:

| Threads | Before | After |
|---|---|---|
| 1 | 239, 285, 319 | 245, 268, 333 |
| 16 | 529, 526, 367 | 479, 485, 438 |

## Creation events of failed creates

The mount cannot detect every watcher, and serial creates cost too much. So it retracts a reported name that does not come to exist: its own thread
unlinks the name, and no server sees that. This first covered only `ENOSPC` and `ENOENT`.

| Outcome | Retraction |
|---|---|
| Another mount has created the name | None, since the name exists |
| A timeout | In the background, once a lookup finds no such name. The create may have taken effect |
| Any other error | Before the reply |
| No OPEN, because the caller was killed or refused | As for a timeout, when the kernel forgets the node or `/proc` shows that the call has ended. A fixed delay would fail a slow caller |

A newer creation of the name on this mount cancels the retraction. The thread's walk fails if the mount's root is covered, or if a lookup has
dropped a directory that another client removed. The first tests passed without the fix: their `fanotify` mark made the directory's creates serial.

## What no daemon can make right or fail

| Case | Evidence and attempts |
|---|---|
| The position after overlapping appends | `fuse_direct_io` adds the reply's length to the offset that it had. Failing the append would break every shared log |
| `lseek` that stalls after its reply while the watch expires | `fuse_file_llseek` reads `i_size` after the GETATTR, and sends nothing more. `filemap_splice_read` reads the same field with no request, so the old size is a false end of file. A cut-off daemon does not know the new size. No size makes `lseek` to the end fail: `vfs_setpos` accepts all up to `s_maxbytes`, which is `MAX_LFS_FILESIZE`. `stat` was suspected too, wrongly: `fuse_fillattr` reports the reply's size |
| A SETATTR whose caller stalls likewise | `fuse_do_setattr` calls `i_size_write` in the caller's thread. A newer `attr_version` only zeroes the timeout, so no notification revokes the reply. Repeated raises would shorten the time with the old size but not remove it, and are not built |
| A direct read into a mapping | `fuse_get_user_pages` pins the page, and `invalidate_complete_folio2` ignores pins. A read from another file system sends this mount no request. A READ has no address, so an asynchronous or untraceable one looks like a read into private memory: a daemon could fail it only together with those |
| `inotify` of other clients' writes and creations | No notification in `fs/fuse` of 6.12 reports them to `fsnotify` |
| Locks on a directory | `fuse_dir_operations` has neither `flock` nor `lock`, so the `flock` system call and `vfs_lock_file` lock locally |
| `/proc/locks` | `fuse_file_flock` records a lock only if the daemon implements none |
| FIFOs and sockets | `fuse_init_inode` calls `init_special_inode`, so no OPEN is sent |
| `getcwd` | The system call reads dentries with `prepend_path`, and calls no file system |
| `EPERM` for a new owner | `fuse_do_setattr` calls `setattr_prepare` before any request |
| `access` and `chdir` of a squashed root that the mount may not trace | With `default_permissions`, `fuse_permission` sends the GETATTR of a `stat`, and no ACCESS. Failing that would fail every walk through a directory that is not writable |
| A read reports a mapping's writeback error | A failed WRITE calls `mapping_set_error`. Since 6.6, `fuse_direct_io` returns the result of `filemap_write_and_wait_range`, which includes that error, before any request. A daemon avoids it only by acknowledging the failed WRITE. `sync_file_range`, which sends no request, would then report lost stores as written. Rejected on paper |

## Open cases without a proof

| Case | Possible remedy, not built |
|---|---|
| A fenced mount's modified pages, and the [watchdog's threads](specifications/page-cache.md#watches) | `invalidate_inode_pages2_range` keeps a page valid until its WRITE is answered, and `filemap_get_pages` takes no lock for it. The watchdog could fail those WRITEs after about 10 s. It cannot know whether the mount is fenced, so every such outage would discard stores that are now saved. Acknowledging them would let `sync_file_range` report lost stores as written |
| A lookup of an old name detaches a mount that a visible process has left in a namespace without one | `EINTR` for every moved directory. See [directory-moves.md](directory-moves.md#mounts-of-invisible-processes) |
| `syncfs` after an `open` whose arming has timed out | Delay page faults until the barrier is armed. The holder of the root's lock can wait for that page |
| [Two late replies with a size](size-lowering.md#what-still-depends-on-time) | Withhold the acknowledgement, and keep the reply history in the node |
| No removal event for a failed create in a directory that no path reaches | Reach the directory by a private name |

## What a daemon could do, at too high a cost

| Case | Evidence and attempts |
|---|---|
| The library and a writable mapping in one process | Reproduced at the first write with `MALLOC_MMAP_THRESHOLD_=0`, and not in 4,700 writes without it. Kernel stacks show `fuse_file_mmap` waiting in `invalidate_inode_pages2_range` under `mmap_lock`, and the library's event loop waiting in `munmap`. The locked page waits for the library's lease. The write fails with `EIO` after 12 s. Repeating a fenced write could apply bytes twice. A leader that holds the lease for the library would be right, and was not built |
