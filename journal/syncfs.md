# Making `syncfs` wait for the mount

## Problem

After `syncfs` and `SIGKILL` of the mount, open files had 20 of 1,000 bytes. The kernel sends SYNCFS only for `fuseblk`, for virtiofs,
or from protocol 7.47. Functions named here are those of Debian's Linux 6.1. The source of 7.3 was not available, so that kernel was only run.

## Options

| What `syncfs` waits for | Result |
|---|---|
| Nothing, because the mount never buffers | Writes of 4 KiB reach 1.4 to 2.2 MB/s, against 120 to 134 |
| `sync_inodes_sb`, with a dirty sentinel page | Recent kernels mark FUSE with `SB_I_NO_DATA_INTEGRITY`, and only wake the flusher. With the mount stopped, `syncfs` returned in 0.2 ms |
| `sync_blockdev` | A `fuse` mount has no block device |
| `s_umount` | Not tried. The mount would have to hold it for writing while it buffers |
| `fuse_sync_fs` with `fuseblk`, from Linux 6.18 | It works, but needs root and a loop device. The mount table then shows `/dev/loopN` and `fuseblk.shoal` |
| `fuse_sync_fs` with `FUSE_HAS_SYNCFS` (used where offered) | The flag's value comes from patches on the FUSE mailing list. Linux 7.3 has protocol 7.46, so only the `fuseblk` run has exercised the handler |
| `writeback_inodes_sb`, with a dirty page that stays locked | Rejected on paper. `fuse_writepages` skips the page at `congestion_threshold`. It needs a blocked thread, and an open file that makes an unprivileged `umount` fail |
| `writeback_inodes_sb`, with a dirty inode (chosen) | The flusher calls `fuse_write_inode`, which waits for a SETATTR in every sync mode. A prototype delayed that reply by 300 ms, and `syncfs` took 301 ms |

## Making an inode dirty

Without the writeback cache, every FUSE inode has `S_NOATIME` and `S_NOCMTIME`, so no time makes it dirty. The one call of
`mark_inode_dirty` that was found reachable is in `generic_file_direct_write`, for a write that ends beyond the size. `fuse_direct_IO` has
already raised the size by then. But `invalidate_inode_pages2_range` runs between the two, and waits for a locked page. A short READ lowers
the size meanwhile. `src/fuse/sentinel_inode.h` has the steps. Each size is checked, so on a kernel that takes other steps the attempt fails,
and the mount saves each write before its reply.

Sentinel requests bypass the `ReplyWriter`, because an unanswered request would turn the [reply thread](reply-thread.md) off.

A second `syncfs` during the SETATTR waits too. The inode stays on `b_io`, and one worker runs all the writeback of a mount.

## Keeping it in memory

FUSE evicts an inode with its last dentry, and `fuse_evict_inode` has `WARN_ON(i_state & I_DIRTY_INODE)`. That taints the kernel, and panics a host with `panic_on_warn`.

| What holds the inode | Result |
|---|---|
| An unanswered RELEASE (the first version) | It does not make `umount` fail, and passed every test, because none read the kernel's log. xfstests does: `umount` aborts the request and evicts the inode before `sync_filesystem`, so it warned |
| An inotify watch | Rejected on paper. `SIGKILL` removes it without a writeback |
| A descriptor of a thread (replaced; see `bug-syncfs-misses-dead-mount.md`) | `fuse_flush` calls `write_inode_now`, also at exit. `__writeback_single_inode` clears the flags before the SETATTR, and does not restore them if that fails. A child process is unnecessary: a thread can have a descriptor table without the FUSE device |
| A mapping in a child process (chosen) | `fuse_flush` skips a bad inode, and `fuse_vma_close` does not. The child also makes the write, so it cannot be killed between the two |

The descriptor is opened before the inode becomes dirty. It is read-only, because a writer makes `remount,ro` fail.
`syncfs` skips an inode that a `close` is writing back, so the mount saves before it closes the sentinel.

The descriptor is in a detached copy of the mount, from `open_tree` or from a mount namespace whose only process has exited. So `umount` succeeds, but the file system
lives until the close. Closing after each file would cost an arming for each. The thread therefore polls `mountinfo`, and after any change the barrier is disarmed
with the last writable handle. With the option `sync`, that [waits for the unmount](bug-closed-sentinel-fails-syncfs.md).

Mounts were ended during a loop of `syncfs` calls by `SIGTERM`, by `SIGKILL` of one or all processes, or by an abort, half of them with the option `sync`.
None of 64 on Linux 7.3 or 8 on Linux 6.1 warned or hung. With `open_tree` made to fail, `umount` succeeded at once after `close` and `munmap`.
With `unshare` failing too, it did so after `O_WRONLY`, and took 7 to 17 ms of retries after `O_RDWR`.

## What arms it

| Event | Reason |
|---|---|
| A write under the write lease | Only those are buffered. A file's first write takes no lease, so a publish through `O_WRONLY` never arms it |
| An `O_RDWR` open, and each writeback while such a handle exists | Stores send no request. Arming at the READ was rejected on paper: it would hold a page lock of which `CachedFile` does not know |

A create commits before `open` returns, so it needs nothing.

The flusher takes inodes in the order in which they became dirty, and on Linux 7.3 nothing waits for their WRITEs. So during the SETATTR a thread
calls `fsync` on each file that may have modified pages. That clears the error that `close` would report, so the mount keeps it for the FLUSH.

`syncfs` ignores the SETATTR's error, and reports those of `mapping_set_error`. To report a lost write, the mount makes another sentinel dirty and
calls `fallocate`, whose `fuse_flush_time_update` records a failed SETATTR. The first version failed the WRITE of a mapped page, and deadlocked in one of three runs:
the mount process must not map its own files, because the kernel then waits for a reply under that process's `mmap_lock`.

## Mounts that could not arm it

| Case | Remedy |
|---|---|
| With the option `sync`, the arming write calls `fuse_fsync`, which cleans the inode | An invalid reply to a GETATTR marks the sentinel as bad first. `fuse_fsync` checks that, and `fuse_write_inode` does not. Hiding the option from the kernel was rejected on paper: a remount can set it |
| The root has no path, or may not be searched | A private name resolves in any directory, so the mount searches `/proc` for one |
| No directory is reachable, or six consecutive attempts fail | READs into the page cache fail for a file with an `O_RDWR` handle, and its pages are removed |

`syncfs` itself cannot be made to fail there: it reports only `s_wb_err`, which needs a failed writeback. `fuse_file_mmap` and
`fuse_page_mkwrite` send no request of their own, so only the page fault is left.

## Cost

Linux 7.3, three servers, one thread, eight alternating runs on a 32-core machine at a load average of 51. The differences are within that noise.

| | Before | After |
|---|---|---|
| Publishes a second, for 0.4 s | 191, 182, 185, 124, 136, 143, 139, 164 | 224, 212, 139, 132, 141, 171, 147, 146 |
| MB/s of 32 MiB in writes of 4 KiB, with one arming | 101, 163, 174, 178, 235, 163, 165, 160 | 106, 144, 168, 168, 146, 167, 163, 155 |
| Median of the first write after `syncfs` | 0.01 ms | 4.1 ms |

Periodic writeback disarms the barrier after about 30 s. Background writeback would do so continuously, so saves are at least 20 ms apart.

## What remains

| Case | Cause |
|---|---|
| `sync` does not wait on recent kernels | It calls only `sync_inodes_sb`. It does start the save |
| Stores to mappings while an attempt to arm is blocked | `open` waits 2 s for it, or 50 ms if it holds a lock. From reading only |
| The flusher can stop before the sentinel | `wb_writeback` ends after as many pages as the host had dirty pages and inodes in use. Mappings of this mount would have to modify more during the call. From reading only |
| `EBUSY` from `umount` just after the last use of an `O_RDWR` file, without `CAP_SYS_ADMIN` and user namespaces | Only RELEASE shows that no mapping remains, and the kernel does not wait for it |
