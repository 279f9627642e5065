# POSIX behaviour: specification

The rules and limits of release 0.4.0, case by case. [The manual](../../docs/posix.md) has the overview.

## Differences from a local disk

| Case | Behaviour |
|---|---|
| Access time | Reading [advances it](../../docs/mount.md#access-times) only once it is a day old, in the background |
| `st_nlink` of a wide directory, of one that a release before 0.3.0 created, or of one in which an unreachable set is deciding a rename or removal that may concern a subdirectory | 1, which `find` and `du` take as unknown, as for a large directory of ext4 |
| A rename between sets is aborted after a stall of 1.5 s | It advances its directory's times |
| Times of a wide directory | `stat` waits for every set [while other clients change the directory](architecture.md#times-of-a-wide-directory). So does each path through it if the [mount cannot see the call](caching.md#permission-checks-of-a-wide-directory) |
| Atomicity of `read` and `write` | Within each aligned MiB. For a descriptor that uses the page cache, that [needs `O_DIRECT`](page-cache.md#which-descriptors-use-the-page-cache). See also [calls that the kernel splits](page-cache.md#calls-that-the-kernel-splits) |
| `seekdir` back by more than 65,536 entries | Repeats the listing. `readdir` fails with `ESTALE` if its names or their order have changed |
| A removed directory that is still open, or such a FIFO after its inode is freed | `fstat` gives no links and the attributes that this mount saw last. `fchmod` and the like fail with `ESTALE` |

These follow from what the kernel decides without asking the mount:

| Case | Behaviour |
|---|---|
| FIFOs and sockets | Connect only processes of one mount |
| `flock` or `fcntl` locks on a directory | Exclude only processes of the same mount. Lock a regular file instead |
| `/proc/locks` and `lslocks` | List no lock on a regular file |
| `getcwd` after a rename that the mount missed | The old path, [for up to 15 s](#limits-of-moved-directories) |
| `fchmod`, `fchown` or `futimens` by a user to whom another client has just given the file | `EPERM`, until the next lookup or `stat` of it on this mount |
| Root on a root-squash mount, if the mount may not trace the caller | `access` and `chdir` succeed as for root, but later calls are checked. `stat` of a FIFO or socket that user 65534 may not use fails with `EACCES` |
| The file position after an append that overlaps another mount's change in time | The data is appended correctly, but the position omits that change. Under a lock it is exact |
| `ftruncate` through `io_uring` or from a caller that the mount may not trace, to the size that another client is just replacing | It fails with `EINTR`, and can be repeated. The kernel sends the same request after a failed asynchronous write |
| `io_uring` reads and writes with offset -1, after Linux 6.12 | With [direct I/O](page-cache.md#which-descriptors-use-the-page-cache), the kernel does not advance the position. The mount fails the next such call with `EIO`, and also any read or write at the position where that call began, even after `lseek`. It misses that call, which then repeats the range, if the entry has been reused, the ring is in the program's own memory, or it may not trace the caller. Use explicit offsets, or `O_APPEND` |
| A write at the end of a file without `O_APPEND`, through AIO or `io_uring` or from a caller that the mount may not trace, while another client changes the size | The mount cannot see `RWF_APPEND`. So the write fails with `EBUSY`, and can be repeated. One of over 1 MiB may have written its first MiBs. It succeeds if the other client has left a hole in its range, unless the leader has changed since |
| `sync` without `-f` | On a mount that [uses the barrier](../../docs/mount.md#syncfs), it starts saving the stores to mappings, but may not wait. Use `sync -f`, `syncfs` or `fsync` |
| A mount that [cannot arm its `syncfs` barrier](../../docs/mount.md#syncfs) | Mappings of files that are open with `O_RDWR` raise `SIGBUS` |
| `sendfile`, `splice`, `copy_file_range`, loads, and asynchronous direct reads at the end of a file, while the mount is stopped or cut off | They wait for the mount. They use the old pages and size only if the [watchdog](mount.md#threads) is stopped too, or beyond [its limits](page-cache.md#watches) |
| An append that begins while the mount is stopped or cut off | It waits, and has the right position. If the watchdog could not [block it](page-cache.md#watches), it can fail with `EBUSY`. It has then written nothing, and can be repeated |
| A direct read into a shared mapping, while that file is changed or mapped again, or another client uses the page | The kernel can remove the page during the read. For `read`, `pread` and their vectored forms, the mount stores the bytes through the mapping, or fails with `EBUSY`. For a source on another file system, it [delays the removal](page-cache.md#direct-reads-into-a-mapping). If it cannot see the read, as with AIO, `io_uring` or a caller that it may not trace, the bytes that arrive after the page's writeback are lost. Read into private memory then, and copy |
| Another mount creates the name during `open` with `O_CREAT` | The call [takes longer](#races-between-clients) |

## Locks

`flock`, `fcntl` record locks and `F_OFD_*` locks on regular files exclude each other's kind across mounts, as they do
between local processes. They are stored in the replicated log, so they survive failover, migration and a restart of
every server. Taking or releasing one costs a commit.

- A mount renews its locks every 3 s. They expire once a leader has seen no renewal for 15 s, at most about 4 s later.
  Time in which a renewal waits at the leader does not count, nor time in which the source of an unrecorded move of the file is down.
  A queue of over 3 s [lengthens the timeout](architecture.md#overload).
- After an expiry, reads, writes, truncations, `fsync` and new locks on that file fail with `EIO` on that mount, until each former
  holder has unlocked or closed it. Its unlock fails with `EIO` too. Page faults raise `SIGBUS`, and unsynced stores are discarded.
- The writes that the mount had in progress take effect before the next lock is granted, or never. For a file beyond
  1 MiB, that lock waits until every set with a chunk of the file has learnt of the expiry: 2 s more, and longer for
  a very large file.
- Blocked callers of all mounts get conflicting locks in the order of their calls; a failover or migration reorders them.
  Up to 16,384 queue for one file; further ones follow in no order. A signal interrupts the wait within 100 ms.
  A deadlock is not detected: there is no `EDEADLK`.
- Order never keeps a free lock from a caller that does not block or that already has a lock on the file. Others yield to
  an earlier, blocked waiter for at most 1 s, so only shared locks that are held longer can starve an exclusive one.
  A waiter that is paused or cut off for 5 s delays nobody, and has its position again if it returns within 5 minutes.
- `F_GETLK` reports process id 0 for a lock of another mount, and never -1 for an OFD lock.
- A lock refuses nobody once its last `close` has returned. So before a call reports a conflict with another mount, the leader
  asks that mount. If it is out of contact, the first such calls take 5 s. If read-ahead of a single page waits longer than that for a set,
  and the thread that started it is outside the mount's PID namespace, or sleeps and may not be traced, a `flock` or OFD lock remains until the read ends.
- A read-only credential can take only shared locks.

## Permissions

On a [mount](../../docs/mount.md) the kernel checks permissions, as it does for a local disk. The [library](../../docs/library.md#permissions) applies the
same rules itself. A `chmod`, `chown` or `setfacl` that has returned on one client applies to every later call on all others.

| Feature | Behaviour |
|---|---|
| Mode bits, supplementary groups, sticky and setgid directories | As on Linux, also for FIFOs, sockets and devices |
| Capabilities and user namespaces | As on Linux. Uid 0 without capabilities has no privilege |
| An ACL entry with an id that the mount's user namespace does not map | It grants nothing. An entry for a group still restricts every caller with an unmapped group, and so does that ACL's entry for an unmapped owning group. `getxattr` of or below the inode gives `EINVAL`, as do the calls of a caller that the mount may not trace |
| An owning group that the mount's user namespace does not map | A caller with any unmapped group, or outside the mount's PID namespace, has only the rights that both that group and others have. If the group lacks a right of others, `stat` can give such a caller `EACCES` too: if the mount may not trace it, or if the path to such a directory has `..` or a symbolic link |
| `fs.protected_hardlinks`, `_symlinks`, `_regular`, `_fifos` | The settings of the calling host apply |
| Setuid and setgid | Cleared by a write, a truncation or `chown`, as on Linux. Another user's `chown` without ids gives `EPERM`. If the mount may not trace that caller and has the file open for writing, the call succeeds and changes nothing |
| POSIX ACLs | Access and default ACLs, each of up to 511 entries |

### ACLs

```sh
setfacl -m group:analysts:rX /mnt/shoal/run42       # this directory
setfacl -d -m group:analysts:rX /mnt/shoal/run42    # everything that is created in it later
```

An ACL changes atomically with the mode. A new file has its inherited ACL from the moment that it exists. A default ACL replaces
the umask. `chmod` sets the mask.

### Races between clients

| Another client | Result |
|---|---|
| Replaces a name in a sticky directory during its removal or rename | The servers refuse the change, and the new file is checked |
| Creates the name during `open` with `O_CREAT` | The kernel resolves the path again and checks that file. The call takes 20 ms longer |
| Takes a file away from its owner | The former owner's `fchmod`, `fchown` and `fsetxattr` of an ACL fail with `EPERM`, also through an earlier descriptor |

A call that loses such a race twice can fail with `ESTALE`. A create first waits up to 5 s for the name to be removed again.

The mount process refreshes the kernel's copy of changed permissions through the mount's root. That root can be covered or unmounted, or the
process may lack search permission. After another client's `chmod` or `chown`, these rules then apply:

| Changed inode | Behaviour |
|---|---|
| A directory | The first calls that start in it can fail with `ESTALE`. So do calls through it from outside the mount's PID namespace, for 2 s. If the change may have taken a right from their user, or changes the setgid bit, or the directory is sticky, they fail until a caller inside has used it or no process holds it |
| Any other | The mount reaches it through another process's descriptor, working directory or mount namespace. While `/proc` shows none, calls that check its permissions or fetch its attributes fail with `ESTALE` |

`fstat` succeeds in both cases if the mount may trace the caller.

A refresh waits until this mount's last `chmod`, `link` or other change of that inode has returned. If `/proc` does not show that, it takes the inode's lock.
A check fails with `ESTALE` after 5 s without it. That can happen once to a call that holds the lock itself, such as `fsetxattr`.
A caller outside the mount's PID namespace then proceeds if the change has taken no right from it.

The mount cannot see such a caller's capabilities. After another client has taken an inode from that user, it assumes that any user but uid 0 has none. That lasts until
the next `open` or `stat`, which waits about 50 ms for the inode's lock, and for a removal from a sticky directory while the kernel caches the inode.
If the former owner is uid 0, its first change of the mode, owner, times or ACL before that `open` or `stat` has ended refreshes the owner instead.
The kernel repeats a call by path. A call on a descriptor fails once with `ESTALE`.

### Read-only and root-squash credentials

| [Credential](../../docs/security.md#credentials) | On a mount |
|---|---|
| Read-only | The mount is read-only, and servers refuse its changes |
| Root-squash | Root acts as uid and gid 65534. No caller has group 0. Capabilities give no access to a file of user 0 or group 0, or to one with an ACL |

The kernel does not know that root is squashed, so the mount repeats its checks. Opening a FIFO with `openat2` or `io_uring`, or on a mount that may not trace
the caller, then needs both read and write permission. [The differences](#differences-from-a-local-disk)
include the few calls that the kernel decides alone.

## Sparse files

A mount and the library record a file's data and holes in blocks of 4 KiB.

| Call | Result | Cost |
|---|---|---|
| `stat` | `st_blocks` counts the blocks that hold data, for one replica, and at most the file's size | That of any `stat` |
| `lseek` with `SEEK_DATA` or `SEEK_HOLE` | The next block with or without data | One request, whatever the distance |

A hole frees the blocks that it covers whole. A block that holds data is never reported as a hole.
While a mount has a writable [page lease](page-cache.md#shared-writable-mappings) on a file, the whole file counts as data.

### `fallocate`

| Mode | Effect |
|---|---|
| 0 | Raises the size to the end of the range. It never lowers the size, and never cuts off another client's write |
| `FALLOC_FL_KEEP_SIZE` | Only checks the free space |
| `FALLOC_FL_PUNCH_HOLE` with `FALLOC_FL_KEEP_SIZE` | Frees the range, in a time that is proportional to the data in it |
| `FALLOC_FL_ZERO_RANGE` | Raises the size, except with `FALLOC_FL_KEEP_SIZE`, and then frees the range |

Like a write, freeing is atomic within each aligned MiB.

**No mode reserves space.** Servers never overwrite data in place, so any write can fail with `ENOSPC`. An allocated range is a
hole until it is written, and `st_blocks` does not count it.

Every mode but hole punching fails with `ENOSPC`, and changes nothing, if the length exceeds the available space that
`df` shows plus the data that the file already holds. If [the space of unlinked files](space.md#when-space-returns) would suffice, it waits
for that, for at most 44 s. Otherwise it fails after 0.3 s and 4 ms for each set. On a [full set](space.md#a-full-set), a hole can fail with `ENOSPC` too.

### Zeros that count as data

Written zeros are data. These blocks also read as zeros and count as data:

- The blocks of a write that failed, or whose client died during it.
- The part of a hole that a stalled write or truncation of the same file overlapped in time.
- The holes between more than 1,024 data ranges, if one write across them was abandoned.
- Holes under 16 KiB in a MiB of over 128 writes, if a recovery or `fsck --accept` could not read that MiB.
- The holes of a file from before release 0.3.0, within each MiB that was written or reserved. This affects `lseek` only once the
  file's content or size has changed. Until then `lseek` sends a request for each such MiB that it passes.

A copy made with `dd if=FILE of=COPY bs=4K conv=sparse` turns them into holes. `fallocate --dig-holes` finds only whole MiBs of zeros.

## Moved directories

A process can keep working in a directory that another client renames.

| Use | After the rename has returned |
|---|---|
| `..` from a working directory or a descriptor | Leads to the new parent, even if the mount was stopped or cut off during the rename |
| `getcwd` | Gives the new path, also after `fchdir`. After a removal it fails with `ENOENT` |
| A mount point below the directory | Stays mounted, at the new path |

The rename, or a removal, waits for the mounts that have used the directory in the last 45 s. That takes some tens of milliseconds, and at most 1.5 s.
It reaches the holders of leases through their [proxies](caching.md#lease-proxies), or through every set if its leader has changed since it became shared. It does not wait for a mount whose connection is closed.
A rename to another parent also asks them before its commit, and queues behind their renames if they have a working directory in it.
From Linux 6.18, each of them first lets its kernel evict the directory, which proves that no process uses it. If that fails, it reads `/proc` to find its host's working directories and mount points. A mount that has used a directory in the last 15 s also does that once, for every thread.

A call relative to a directory whose parent has changed waits until the mount has followed the rename. `chdir` and `fchdir` verify the whole path. Other renames and outages delay it, for at most `request_timeout`. If a process on the host already works in or below the directory, a set that is down delays it by only 2 s, and its part of the path stays as last verified.

### Limits of moved directories

| Case | Behaviour |
|---|---|
| The mount was stopped or cut off, or the directory's set or the mount's [proxy](caching.md#lease-proxies) changed its leader in the last 15 s. Or the directory's slot has moved in that time, or its set watches over 131,072 directories | `getcwd` gives the old path until the mount's next check, at most 15 s after it is back in contact |
| The mount needs over 1 s to read `/proc`, as on an overloaded host with many processes | The rename returns after 1 s, and `getcwd` gives the old path until the mount has moved the directory |
| The old name is looked up during the rename, or first after a rename that the mount missed | With a mount point below the directory, that call fails with `EINTR`. Without one, `getcwd` inside it can fail with `ENOENT` until the move ends |
| A process that the mount cannot see in `/proc`, such as one outside its pid namespace | Each directory that it has looked up counts as a mount point, so a lookup of the old name can fail once with `EINTR`. If the mount has not used the directory for 45 s, `getcwd` gives the old path until the next call through it |
| A visible process has resolved a mount point, and only a mount namespace without a visible process still has that mount | A lookup of the old name detaches it, unless a visible bind mount or descriptor holds the namespace and the mount process may enter it. With only a descriptor, another directory's move to the old name can still detach it |
| Another client has removed the directory, and the mount missed that | `..` fails with `ESTALE` |
| Two mounts rename each other's working directories at the same time, within one parent or from outside their pid namespaces | Each rename waits 1 s, and can return before `getcwd` has the new path. Further renames queue behind it |
| The mount may not trace the caller of `fchdir`, and needs over 1 s to verify the path or follow a rename. Or that caller's descriptor has `O_PATH`, and the mount missed a rename in the last 15 s | `getcwd` gives the old path until the next check |
| The mount's root has no path, or another mount covers the new path and the mount process lacks `CAP_SYS_ADMIN` | Calls relative to the directory fail with `ESTALE` |
| Other clients move a directory of a `rename` twice during the call, and the mount may not trace the caller | It can fail with `ESTALE` |
| The kernel's locks delay a move for over 5 s, or delay two moves during one call | A call through `io_uring` or from a caller that the mount may not trace can fail with `ESTALE`. So can rare calls, such as `mount`, `chroot` and `inotify_add_watch` |
| The kernel's locks delay the move of a directory with mount points below for over 5 s | A rename through it, or a change relative to its new parent, can fail with `ESTALE` |
| The mount has not yet followed the rename, and mount points are below the directory or the mount may not trace the caller | `mkdir`, `mknod`, `symlink` and `link` of its new name can give `ESTALE`, not `EEXIST` |
| The kernel's locks delay a move | `bind` of a socket to the directory's new name gives `ESTALE`, not `EADDRINUSE` |
| `rmdir` gives `ENOENT` because another client has just renamed the directory | By the source of Linux 6.12, `getcwd` inside it then fails with `ENOENT`, and mounts below it are detached |
| The mount process may not search the new path | `getcwd` fails with `ENOENT`, or gives the old path if mounts are below the directory. If the parent has changed, calls in the directory fail with `ESTALE` while a process holds it |
| A name is created or renamed in the directory before the mount has followed its rename, and it equals the directory's own name or the kernel has repeated the call | `inotify` on the directory gives no event |
| The kernel has repeated a call, and its locks delay a further move | `chdir` or a path with mount points below can fail with `ESTALE`, and after 5 s a change relative to the directory. A directory that is opened gets a separate kernel inode: `flock` and `inotify` do not connect it to other descriptors, and `getcwd` in it gives no valid path |
| A thread renames the directory on this mount, and gets no CPU after the reply | Calls through the directory wait, and can fail with `ESTALE` after 5 s |
| Before Linux 6.6, a thread that the mount cannot see in `/proc` renames the directory to a path that the mount process may not search | Calls through the directory fail with `ESTALE` while any process holds it |
