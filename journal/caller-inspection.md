# What /proc may decide about names and permissions

## Problem

The mount reads its callers' system calls from `/proc`. Where that failed, several sites took the cheap answer, which was wrong: five expected failures showed it.
The rule is now that `/proc` chooses between two right answers, or between a right answer and an error. `scripts/lint.sh` keeps its readers in `src/mount/procfs`.

## The sites outside the content path

| Site | Answer for a decoded call | Answer for an unknown call | State |
|---|---|---|---|
| `may_be_stat_target` | A permission check gets the home's times | Exact times, also for `io_uring` and a target on another file system | Changed |
| `find_attributes_for_check` | A permission check gets the last attributes | A fetch | Right |
| `check_unmapped_member` | Succeeds if the call cannot use the withheld right | `EACCES` | New |
| `remove_unmapped_entries` | A check gets a stricter ACL | `EINVAL` | Right |
| `is_calling_fstat` | `fstat` needs no installed permissions | `ESTALE` | Right |
| `set_attributes`, without fields | `chown` clears setuid | The owner's or root's call clears it, as the write would that sends the same request. Without a writable handle, the call is a `chown` | Changed |
| `check_walk_to_parent` | A call on a descriptor succeeds | `ESTALE` | Right |
| `fetch_attributes` | A longer wait, or a rename skips the move | `ESTALE` after a short wait | Right |
| `add_directory` | A temporary node for the changed name, or for a repeated call | The kernel moves the dentry, or gives `ESTALE` | Narrowed |
| `yield_to_move`, `RestartDetector` | A pause | A shorter one | Only delays |
| `look_up_name`, of a lost inode | A removal proceeds | `EIO` | Right |
| `find_creating_call` | MKNOD, with `O_EXCL` from the call | CREATE, or `ESTALE` and a new lookup | Right |
| `LinkCountGuard` | Only `link` refreshes the count | Every lookup does | Right |
| `has_visible_mounts` | A scan decides on `EINTR` | `EINTR` | Right for the caller. The scan misses a namespace that it may not enter |
| `has_fatal_signal`, `has_capabilities_over` | An early reply; the kernel's check stands | The call waits; the mount checks again | Right |

These still break the rule:

| Site | Unknown call | Why it stays |
|---|---|---|
| `update_directory_path` | `fchdir` with `O_PATH` accepts a path that was verified in the last 15 s, and any `fchdir` proceeds after 1 s, so `getcwd` can be old | The exact path makes every relative call depend on the sets of all ancestors, and `getcwd` without `fchdir` is as old |
| `check_squashed_call` | `access` and `chdir` of a squashed root succeed. Later calls are checked | A refusal would fail root's `stat` of every private inode |
| `make_caller` | Where the mount repeats a check, an invisible uid 0 has capabilities unless the kernel may have accepted its SETATTR as that of the former owner, and under root squash the kernel's check of groups stands | A refusal would take root's and the groups' rights from every such caller |
| `set_attributes` | Another user's `chown` without ids of a setuid file that is open for writing changes nothing, but gives no `EPERM` | An error would fail that user's permitted writes |

## Directory times

A caller outside the mount's PID namespace, in a directory of 2,100 files on 12 servers. Medians of 200 calls in ms, three alternating runs, at a load average near 100:

| Call | 69df01d7 | Exact times |
|---|---|---|
| `stat` of a file in it | 0.06, 0.05, 0.06 | 0.48, 0.35, 0.44 |
| Create, write and rename | 2.8, 2.4, 2.1 | 8.4, 9.5, 9.3 |
| The same for a traced caller | 2.5, 2.4, 2.5 | 3.6, 3.1, 1.6 |

Concurrent walks then got a shared fetch (`DirectoryTimeFetcher`), which bounds a mount's load on the sets. Its gain was not measured.

| Option, rejected on paper | Reason |
|---|---|
| Report the current time while a set is down | An unchanged directory would appear changed, and lose a time that `utimensat` set |
| Answer `ECHILD` or `ESTALE`, which a walk repeats and `fstat` does not | A repetition looks like the application's next call |
| Infer a permission check from the preceding LOOKUP | `fstat` can follow any request |

[Share leases](share-leases.md) have since replaced that fetch, and removed the requests for a directory with at most one writer.

### Telling a permission check from `stat` without tracing

While a set is down, such a caller's paths through a wide directory wait and time out. 69df01d7 served them, and gave `stat` old times.
`strace` of a mount on Linux 7.3 showed the same GETATTR, apart from its sequence number, for `stat`, `fstat`, `access`, `chdir`, `fchdir` and a path through the directory.
The next LOOKUP arrives only after the reply. `fs/fuse/dir.c` offers nothing else:

| Candidate | Why it fails |
|---|---|
| `FUSE_STATX` | `fuse_update_get_attr` sends it only if the caller asks for the birth time, and with a constant mask. It proves a `statx`, but a GETATTR can still be a `stat` |
| `getattr_flags` | Its one flag is set only for a regular file, and neither `fuse_getattr` nor `fuse_perm_getattr` passes a file |
| Valid permissions and invalid times, so that only `stat` asks | The inode has one timeout. The mask of invalid attributes is set by local calls such as a listing; the notification has no mask. A `stat` between a reply and the next invalidation would get old times |
| A `FUSE_STATX` reply without times | Only a `statx` with the birth time receives it |
| An error that only `stat` returns | `fuse_permission` returns every error of its GETATTR |

The servers could narrow the wait: if each set registered with the home before its first change, and left once it had reported its last, only the registered sets would be polled. That is not built.

## `fchdir`

`fchdir` needs a descriptor, and the mount sees all but those with `O_PATH`. So an unknown call verifies the path if the directory has a handle.
Create, write and rename in a working directory at depth 4, from outside the PID namespace, on 6 servers. Medians of 200 in ms, three alternating runs, at a load average over 120:

| Rule | The directory | Before | After |
|---|---|---|---|
| Verify for every unknown call (rejected) | Closed | 1.43, 1.78, 1.55 | 2.10, 2.56, 2.21 |
| Verify if it has a handle | Closed | 1.63, 1.24, 1.84 | 1.25, 1.42, 1.81 |
| The same | Open | 1.27, 1.31, 1.71 | 1.60, 1.95, 2.20 |

`stat` of a file in the open directory took 0.03 ms before and 0.04 to 0.05 ms after.
While its parent was renamed every 30 ms, such a loop had no error and lost 22 to 34% of its rate, or 66% if another mount moved it between parents (one run each).

## A former owner with uid 0

The kernel accepts the owner before it looks at capabilities, so the SETATTR is the same with and without them. The mount installs the new owner and answers `ESTALE`.

| Option, rejected on paper | Reason |
|---|---|
| `EPERM` | It is wrong for root, and the kernel does not repeat the call |
| `ESTALE` without the installation | A path that ends at a bind mount or "." sends no LOOKUP, so its repetition would fail too |

The error lasts until the inode's lock proves the installation. That was first rejected, because root's `open` and `futimens` would fail after every remote `chown`.
The `open` now waits for that proof, and a refused SETATTR is one, because it holds the lock.

## `int $0x80`

Only the instruction shows the ABI, and reading it can wait for a page of the mount, so it needs another thread. `find_native_call` skips that for the frequent calls,
whose 32-bit counterparts resolve no path or are permission checks too. A publish makes only such calls.
`/proc/ID/stack` names the ABI, but needs `CAP_SYS_ADMIN`. The width of the arguments proves nothing, because the kernel ignores their upper halves.

The first list omitted other common calls. The mount's CPU time in µs for one relative call by root, in one run of 400 calls each at a load average near 65:

| Call | 69df01d7 | First list | Now |
|---|---|---|---|
| `fstat` of a directory | 19 | 38 | 19 |
| `fchdir` | 23 | 37 | 22 |
| `readlink` | 22 | 43 | 22 |
| `lgetxattr` | 33 | 53 | 38 |

`rmdir` and `llistxattr` still need the thread, because their counterparts are `oldlstat` and `stat64`. So do rarer calls, such as `chown` and `link`.
The numbers of kernel requests are those of 69df01d7.

## Unmapped groups

A synthetic ACL for each caller would let the kernel check `.` and `..`. But the kernel reads no ACL if the group's bits are 0, as in mode 0705.
