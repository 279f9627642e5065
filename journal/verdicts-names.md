# Verdicts on the known issues of names, directories and permissions

A model wrote these. A second model [tried to refute](#attempts-to-refute) each "no fix is possible". The fixes are in [caller-inspection.md](caller-inspection.md) and [reply-proofs.md](reply-proofs.md).

| Row | Test | Verdict | Evidence |
|---|---|---|---|
| Old times of a wide directory | `untraceable-caller-sees-old-directory-mtime` | Fixed | It passes without a marker, also on overlayfs. So does `io-uring-sees-old-directory-mtime` |
| An unmapped group in `access` | `untraceable-access-ignores-unmapped-group` | Fixed | It passes without a marker |
| An unmapped group in `.` and `..` | `dot-ignores-unmapped-group` | Fixed | Likewise |
| `int $0x80` | `32-bit-open-ignores-remote-chmod.int80` | A clear error | Likewise |
| A stalled rename | `stalled-hidden-rename-keeps-old-parent` | Fixed | Likewise |
| `mkdir` of a moved directory | `mkdir-through-temporary-node-gives-estale` | Fixed | Likewise. Lock contention can still give `ESTALE` |
| `inotify` in a moved directory | `creation-misses-inotify` | Fixed in part | Likewise. Open for a repeated call, and for a name that equals its directory's: both still get a temporary node |
| A directory's lock | `directory-lock-has-two-holders` | No fix is possible. [A second model](verdicts.md#second-readings) could not refute this argument | `fuse_dir_operations` has no `flock` or `lock`, so the kernel decides without a request. Let two mounts have the directory open, and no lock. A nonblocking lock must succeed on whichever calls first, so both kernels must be ready to grant it, and both do if both call. The token [below](#attempts-to-refute) only exchanges that for a false `EWOULDBLOCK`, which tells a program that another instance runs |
| `inotify`, leases and FIFOs | `kernel-objects-ignore-other-mounts` | No bug for `inotify` and FIFOs. Open for leases | inotify(7) excludes remote events. By [kernel-limits.md](kernel-limits.md), `init_special_inode` gives a FIFO the kernel's own operations. `F_SETLEASE` sends no request, so a lease holder looks like any reader |
| `getcwd` on a stopped mount | `getcwd-stale-on-stopped-mount` | No fix is possible if the watchdog is frozen too. Open if only the mount is stopped, or [the host is cut off](#getcwd-on-a-host-that-is-cut-off) | The system call in `fs/d_path.c` runs only `d_unlinked` and `prepend_path`. The rename would have to wait for a frozen host without a limit. A running watchdog could unhash the dentry, but that detaches the mounts below it at every pause |
| `/proc` shows a new file as deleted | `new-file-shows-as-deleted.polling` | No fix is possible | `fuse_dentry_revalidate` rejects a negative dentry without a request, and `lookup_fast` then calls `d_invalidate` without a lock. A timeout on that dentry would break the promise of visibility |
| The same after a failed `rename` | `failed-rename-shows-file-as-deleted`, `.destination`, `.path-descriptor` | Fixed. Open for [two cases](#estale-after-a-failed-rename) | All failed before. RENAME answers `ESTALE`, which keeps the dentries, and the repeated path walk gives `ENOENT`. That now holds for [every destination that exists](bug-failed-rename-shows-file-as-deleted.md) |
| `EINTR` at the old name | `old-name-lookup-disturbs-mount` | A clear error, with no better answer | `fuse_dentry_revalidate` keeps a dentry only after success, `EINTR` or `ENOMEM`. Success shows the old name, and `ENOENT` detaches the mounts |
| A mount in a namespace without a process is detached | `old-name-lookup-disturbs-mount.hidden-mount` | A clear error, in part | It passes without a marker. The scan enters the namespaces that a bind mount or descriptor holds, and the lookup gives `EINTR`. Open for a mount process that may not enter them, a namespace of one thread, and a detached tree |
| The mount may not search the new path | `unprivileged-mount-loses-moved-directory` | A clear error. Open for `getcwd` with mounts below | The calls give `ESTALE`. `getcwd` gave the old path without end, and now fails (`unprivileged-mount-keeps-old-getcwd`). Only a lookup moves a dentry, and `fuse_permission` checks the own thread against the mode that all callers share |
| A locked old parent | `locked-parent-delays-move`, `.hidden-caller` | No fix is possible for `..`; a clear error otherwise | `__d_unalias` gives `ESTALE` unless it gets the old parent's lock, and `..` follows the dentry. A temporary node for an unknown call could become a working directory |
| A new owner's `fchmod` | `descriptor-fails-after-remote-chown` | Open | `fuse_do_setattr` calls `setattr_prepare` before any request. A `chown` could wait until each mount with an open handle has refreshed the owner. That needs a protocol: watches cover only the content of regular files |
| The same without a path | `.unmounted` | Open, as a clear error | No proof exists for a caller without an id. The error ends after 2 s only for a user who has lost no right |
| An untraceable squashed root's `access` | None | No bug | access(2) warns that its answer can be wrong where the server maps ids, and names FUSE. The call that follows is checked |
| Its `chdir` | None | Open | Its requests equal those of `stat`, so a refusal would fail `ls -l` of a directory with a private subdirectory. `fuse_permission` sends ACCESS only without `default_permissions`, and then the mount would need the groups of callers that it cannot see |
| Another user's untraceable `chown` without ids | `untraceable-chown-ignores-owner` | Fixed in part | It failed before. Open while that mount has the file open for writing: a permitted write sends the same SETATTR. Nothing changes then |
| `fchmod` by an invisible uid 0 without capabilities | `hidden-root-keeps-ownership`, `hidden-root-overlaps-installation` | A clear error | Both failed before. Root with capabilities still gets that `ESTALE` once: its SETATTR is the same, and `fchmod` is never repeated. Only a `chown` that waits for the mounts with a handle would avoid it |
| Its removal from a sticky directory during the `chown` | None | No bug | `vfs_unlink` checks the owner before it locks the file. On ext4, with both calls queued behind a write, the former owner's `unlink` took effect after `fchown` had returned in 8 of 10 attempts |
| `getcwd` after an untraceable `fchdir` | `untraceable-fchdir-keeps-old-path` | Fixed in part | It failed before. Open for `O_PATH`, which sends no OPENDIR, and if the verification takes over 1 s. A refusal then would fail relative calls while an ancestor's set is down |
| An untraceable path through a wide directory while a set is down | None | A clear error. Open as a loss of availability | [No request distinguishes it from `stat`](caller-inspection.md#telling-a-permission-check-from-stat-without-tracing). No second model has tried to refute that |
| `link` gives `ENOENT` or stalls; `getfacl` gives `EINVAL` | `link-*`, `unmapped-acl-entry-gives-einval.getfacl` | Open | Not attempted again |

## `getcwd` on a host that is cut off

A second model has [refuted](verdicts.md#second-readings) this argument, which omits `ENAMETOOLONG`. A host is cut off from every server. In history A, another client renames a process's working directory, and the call returns. In B, nothing happens.
The host's processes and kernel have the same state in both, and the rename cannot wait, since the servers cannot tell the host from a dead one.

`getcwd` in `fs/d_path.c` takes no sleeping lock and sends no request, so it cannot be made to wait. It gives the dentry's path, or `ENOENT` if the dentry is unhashed. The old path is wrong in A.
`ENOENT` is wrong in B, because getcwd(3) defines it as a removed directory, and `d_invalidate` also detaches the mounts below for good. So no result suits both.

If only the mount is stopped, a watchdog with its own connections could learn of the rename. That case stays open.

## Attempts to refute

The second model read `fs/fuse/dir.c` and `__d_unalias`. Its designs are on paper.

| Row | Attempt | Result |
|---|---|---|
| A directory's lock | The kernel grants the lock alone, but not against a conflicting one. Before it answers an OPENDIR, a mount could lock the directory itself unless it holds a volume-wide token. The holder yields the token once its own attempt to lock succeeds | Refuted: a second locker would wait or get `EWOULDBLOCK`. Not built, because every listing would need a lease and a descriptor, and another host's listing would refuse a free lock |
| Leases | An own thread's `open` for writing breaks a lease and prevents a new one. Each remote `open` for writing could wait for that on the mounts that have the file open | Refuted. Not built: it adds a round trip to every such `open` |
| FIFOs | The mount could refuse the GETATTR of a second host's `open` | Possible, but no bug: by fifo(7), the name only identifies a pipe of the local kernel |
| `getcwd` | A running watchdog could unhash the working directories without mounts below them, which gives `ENOENT` | Refuted for that case. Not built: every pause would fail `getcwd`, with or without a rename. Nothing can act if the watchdog is frozen too |
| A new file shows as deleted | Give the creator's negative dentry a timeout, or create the file during its LOOKUP | Stands. The first hides a committed file from a lookup that follows another mount's. The second gives `O_EXCL` a false `EEXIST` |
| A locked old parent | Unhash the old dentry first, or fail the request of the lock's holder | Stands. `fuse_reverse_inval_entry` needs the same lock, `__d_unalias` takes it for an unhashed alias too, and a preempted holder has no request |

## `ESTALE` after a failed rename

The kernel repeats a call only once, so the first fix showed `ESTALE` to programs where `ENOENT` was right. `failed-rename-gives-estale` fails with it.

| Workload | Renames with `ESTALE` | From another PID namespace |
|---|--:|--:|
| Three mounts publish through one temporary name, beside readers | 1 of 586 | 0 of 355 |
| Another mount creates and removes the source | 16 of 3,150 | 359 of 1,360 |
| It does so with the destination's directory | 2 of 9,827 | 29 of 5,169 |

All are now 0: a RENAME that may be the repetition gets `ENOENT`, and `/proc` then shows the file as deleted. Callers in another PID namespace share thread id 0, so each of their RENAMEs may be one.
A first version took any missed LOOKUP for the end of the repetition, and left 0.3% to 1%: a failed revalidation precedes a second LOOKUP, which can find a new file.

## Remedies that were not built

These were only read. None is a small change, and none is shown to be impossible.

| Row | Remedy | Obstacle |
|---|---|---|
| K36: `getcwd` on a stopped or cut-off mount | Move directories below a path that gives `ENAMETOOLONG` | A stopped mount answers no lookup, so it cannot move a dentry. A cut-off one would fail every `getcwd` in each outage, with or without a rename |
| K98: a new owner's `fchmod` | `chown` waits for the mounts with a handle | Each would need an own thread's refresh of the owner before it acknowledges, which can take 5 s or lack a path. Directories have no such watch |
| K99: an `O_PATH` descriptor of a removed file | Hold a handle until FORGET | [Two prototypes](bug-path-descriptor-goes-stale.md) leaked space or needed a recent kernel |
