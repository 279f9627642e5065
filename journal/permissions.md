# Letting the kernel check permissions

## Problem

Release 0.2.1 checked permissions in the mount ([mount.md](mount.md)). The kernel opens FIFOs and sockets without a request, applies
`fs.protected_*` only to a sticky bit that it sees, and sends no capabilities. Any user could use another's 0600 FIFO, root without
capabilities read everything, and rootless containers were refused. The sources read were Debian's Linux 6.1.197, and
`fs/fuse/dir.c` at commit `b212829`.

## The cost of a GETATTR for each path component

With `default_permissions`, a permission check sends the same GETATTR as `stat`. Requests three directories deep, as kernel and
server requests:

| Design | `stat` | Missing name | Small read | Publish |
|---|---|---|---|---|
| 0.2.1 | 5, 2.1 | 4, 1.1 | 8, 3.1 | 19, 6.2 |
| 0.2.1 with `default_permissions` | 9, 6.1 | 8, 5.0 | 13, 8.1 | 34, 22.6 |
| Now | 9, 2.1 | 8, 1.0 | 14, 4.1 | 35, 6.2 |

A quiet directory has a lease on all its attributes ([leases.md](leases.md)). A busy narrow one has none, since each create would
recall it. Options for that case:

| Option | Verdict |
|---|---|
| Ask the server each time | Six more requests for a publish, three of them under the directory's lock. It remains the path of `stat` |
| Let the only holder update its times from its own replies | Rejected on paper. After a failover, every create in a task directory would wait out a term |
| Read the caller's system call from `/proc`. If it returns no attributes, answer from the lease on the permissions | Chosen |

`shoal bench publish` on four mounts and six servers, publishes a second, alternating runs of 2 s. Other jobs kept the load average
of the 32-core machine at 53 to 64, so only the ratios mean anything. The last row also has other changes of this release.

| | 0.2.1, 1 thread | New, 1 thread | 0.2.1, 32 threads | New, 32 threads |
|---|---|---|---|---|
| Asking the server (one run) | 204 | 119 | 765 | 353 |
| Reading the system call | 181, 145, 167 | 106, 106, 141 | 974, 645, 626 | 569, 429, 453 |

The remaining loss of about a third goes with 16 more kernel requests. Only kernel timeouts under leases can remove those.

GETATTR of a directory waits for the intents on its entries, so that its times are exact. One rename whose deciding set is down
would now have blocked every path through its directory. After 2 s of failed recovery the read passes, and counts the intent as a
change. If the rename is then aborted, the time goes back.

## The kernel discards attribute replies

`fuse_change_attributes` drops a reply if the inode's `attr_version` rose after the request was sent. An older reply raises it, and
so does the end of a write. `fuse_permission` then checks the old mode. Beside six threads in `fstat`, a remote `chmod` was missed
in rounds 8, 10 and 13 of three runs. Beside a writer it was missed in one of three runs of 30 rounds.

| Option | Verdict |
|---|---|
| `notify_inval_inode` before the reply | It raises the version too, so the new reply is dropped for certain |
| Delay replies during a recall | Files are mostly not leased, and it does not cover writes |
| Another thread calls `statx`, and reads the inode back with `AT_STATX_DONT_SYNC`, until it has the new values | Chosen. Replies wait meanwhile. It costs nothing unless another client changes a cached inode's permissions |

The first version delayed each write by 50 ms, and assumed success after 1 s. On an emulated Linux 6.1 no attempt fitted between two
writes, and an `open` passed a `chmod`. The delay now grows with the attempts, and without success the check fails with `ESTALE`.

The second version made replies wait until the kernel had the newest mode, with a fixed timeout. The promise checker then saw one `stat` in
1.5 million calls fail, during a partition and a `chmod` every 50 ms. A reply now needs only one refresh that started after it, and
the time that servers take does not count.

That thread reaches a file by a 256-byte name, which no entry can have.

Without a path to the node, replies first waited 50 ms, which only narrowed the race. The options for that case:

| Option | Verdict |
|---|---|
| Keep a descriptor of the root | Rejected on paper. `umount` would fail, or never end the connection |
| Use a directory or descriptor of another process | Chosen for non-directories. A private name would move a directory's dentry |
| `notify_inval_inode`, and then fail each check whose request may be older | Chosen for directories. A thread's request is newer if it has had a reply since, so the kernel's retry after `ESTALE` succeeds. Any request counts as newer after 2 s |
| The same for files | Rejected on paper. Writes, unlinks and the watchdog raise the version too. Their checks fail instead |

`fuse_setattr` checks the owner without any GETATTR. A former owner's `fchmod` through an old descriptor passed the kernel. The
change now carries the owner that the kernel had, and the server refuses another. The opposite case has no remedy: the kernel refuses a
new owner's `fchmod` without a request, until something refreshes the inode.

## One inode for the check and the change

UNLINK and RENAME carry names only. The mount remembers what each thread's LOOKUP returned, and the step carries that inode id
wherever the permission depended on it. Without the servers' check, the `sticky-bit-race` scenario removes root's file.

The kernel checks nothing on a file that it takes as new. A create that finds the name taken therefore answers `ESTALE`, with the
waits of [directory-lock.md](directory-lock.md). Parallel creates stay: the GETATTR between MKNOD and OPEN gets the planned attributes.
If the commit then fails, the kernel has already reported `IN_CREATE`. Another thread unlinks the name, so watchers also get `IN_DELETE`.

A GETATTR now precedes every LOOKUP of a walk. Two lookups in a row therefore identify a rename, and only its destination gets an alias node.

## ACLs

The mode is the authority for the owner, mask and other entries, which are filled in when an ACL is read. So `chmod` needs no
read-modify-write, and servers do not parse ACLs. libfuse 3.14 drops the flags that say whether a caller may keep setuid and setgid, and
cannot parse `FUSE_SETXATTR_EXT`. The mount reads both from the raw request.

## What no mount process can change

| Case | Source | Attempts |
|---|---|---|
| `flock` and `fcntl` locks on a directory are local | `fuse_dir_operations` has neither `flock` nor `lock`, so the kernel locks the inode itself and sends nothing | Refusing OPENDIR ends listings. Polling `/proc/locks` finds a lock only after it was granted. Neither was built |
