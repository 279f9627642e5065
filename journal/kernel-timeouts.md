# Kernel timeouts for names and attributes

These timeouts were removed, because they let [two mounts win one rename](bug-two-rename-winners.md).

## Problem

Every FUSE timeout was 0. Once the kernel checked [permissions](permissions.md), a path component cost a LOOKUP, a GETATTR and, for
anyone but its owner, a GETXATTR. A publish eight directories deep took 95 requests.

Two facts had ruled out timeouts ([mount.md](mount.md)). `notify_inval_entry` needs the directory's lock, whose holder may be waiting for the
recall. And the caller starts a timeout when it resumes, which a starved thread did 2.9 s late.
The source read was `fs/fuse/dir.c` at commit `006ff74`. All runs used Linux 7.3.

## Recalling a name

| Option | Verdict |
|---|---|
| Acknowledge when the timeout has ended | Not built. A prototype took 15 to 18 ms with timeouts of 10 ms. Each name of a remote `rm -rf` would cost one timeout, so timeouts could never be long |
| Expire the dentry, then acknowledge | Rejected on paper: it deadlocks with this mount's own change |
| `FUSE_NOTIFY_INC_EPOCH` | Rejected on paper. Revalidation then fails for every dentry without a request, which detaches mounts and breaks `getcwd` |
| Answer a waiting check with `ESTALE` | Rejected on paper. It uses up the one retry that conflicting creates need |
| Invalidate the directory's attributes, acknowledge, and delay its GETATTRs until the dentry has expired | Chosen |

The kernel checks a directory's permissions before it uses any dentry in it, and `notify_inval_inode` takes no lock. So a call that begins after
the acknowledgement always asks the mount first. Only then does a thread send `FUSE_EXPIRE_ONLY`, which leaves the dentry in the tree.
A name that nobody uses again costs nothing more. This mount's own changes take the same path.

If the delayed caller holds the directory's lock, the notification cannot run and the timeout ends the wait. Such callers appear when
this mount starts to change a directory. So a name's timeout is half of the time since its last such change, between 20 ms and 0.4 s.
Four processes that polled a lock file with `O_EXCL` still waited 390 ms after its removal. Such lookups now count as a change, and the longest call took 42 ms.

A thread could start a timeout after the notification. The mount first waits for that thread's next LOOKUP or GETATTR, or sees it asleep, or
sees it use 10 ms of CPU time. A LOOKUP gives no attribute timeout, so a GETATTR nearly always follows at once.

The first version did not count an uninterruptible sleep, because applying a reply can wait for memory or pages. It gave up after 5 s. But such a thread
can be queued for the lock that a delayed caller holds. Now the mount invalidates the inode just before the reply. That shows that the inode exists, and the caller
discards the attributes, so it cannot sleep. `/proc` still shows a thread as asleep if it is preempted within the few instructions of the kernel's wait loop. That was not observed.

The first version also needed only the name's lease. The kernel checks the owner for `chmod` without a GETATTR, so it refused a new owner until the name expired.

## Gain

Kernel requests at depth 8, for a user with group access, with 2 ms between calls. Both columns are one commit, before short leases and leases on missing names.
The load average was 30 to 60 on 32 cores, so only the counts are exact.

| | Timeouts of 0 | With timeouts | Roofline |
|---|--:|--:|--:|
| `stat` of a leased file | 28 | 1.3 | 1 |
| Missing name | 27 | 2.4 | 1 |
| Publish | 95 | 27.3 | 18 |
| 8 Python processes import 347 files, three runs | 188,054, 187,756, 188,148 | 25,666, 15,580, 14,696 | |
| The same, seconds | 5.9, 5.1, 5.1 | 2.0, 1.0, 0.7 | |
| Remote `rm -rf` of 220 names that the mount has just read nine times, seconds, one run | 1.5 | 1.0 | |
| Remote `chmod -R` of the same | 0.7 | 0.9 | |

With short leases and leases on missing names, a missing name takes 1.2 requests and a publish 19.2. The imports then took 24,000 to 30,000, in six runs.
The probable cause is that a file's short lease answers before a read lease is requested, and gives no timeout. Its recall names only a hash. [cache-stalls.md](cache-stalls.md) has the remedy.

A publish needs three LOOKUPs, MKNOD, the new file's GETATTR, OPEN, WRITE, FSYNC, FLUSH, RELEASE and RENAME. The kernel invalidates the directory's
attributes after each of its two changes, which adds two GETATTRs and two GETXATTRs.

The rest of each roofline is one GETXATTR of the root for each path. It disappeared when the caller owned the root, and it is about half of the imports'
remaining requests. The likely cause is that the root's inode is created before INIT, with `ACL_DONT_CACHE`, which recent kernels never reset.
Binding an inner node over the mount point would avoid it, but needs `CAP_SYS_ADMIN`, and was not built.

A busy directory needs a lease on its times too. No reply can make the mode valid and leave the times invalid.

## A thread that starts its timeout after the lease

At a lease's expiry the mount revokes as for a recall, so a stalled thread beside a partition is harmless. If the mount is stopped too, the watchdog invalidates
all cached attributes once a check is 10 ms overdue. No cached name is used after that either.

To test it, 24 `SCHED_IDLE` processes got their GETATTR replies while a `SCHED_FIFO` process held their CPU. The mount was stopped, another mount changed
the 24 modes, and the processes were released. Later `fstat` calls returned the old mode:

| Watchdog | Stale of 24, three runs |
|---|---|
| Stopped | 24, 23, 24 |
| Running | 0, 0, 0 |

## What depended on the requests

| Use | Now |
|---|---|
| Two mounts make the same rename | The source can be cached, so two LOOKUPs in a row no longer identify a rename. A lookup that finds an inode with another cached name reads the caller's system call. An untraceable caller gets the alias once |
| The node that a removal has checked | Unknown for a cached name, so the mount repeats the check. A denial becomes `ESTALE`, and the kernel then looks the name up |
| A rename on this mount | The dentry keeps its timeout under a name without a lease, so that name is revoked |
| Moving a directory's dentry | The names of the new path are revoked first |
| ".." from a removed directory | Its parent gets no timeout for 2 s |
| ACLs | One that was read before a change could outlive it under a later timeout. A differing value invalidates the attributes |
| Root squash | No timeouts |
| Detecting `inotify_add_watch` | Impossible for a cached directory |

## Aliases for untraceable callers

The first version gave such a caller an alias for each inode that had ever been cached under another name. The kernel repeats a call only once after
`ESTALE`, so `open` of a path with several renamed components failed. An `O_PATH` descriptor failed however long after the rename it was opened.

The mount now records when an inode's last cached name was revoked, and when it expired. A thread gets no alias if it was refused one after
the revocation, since its repeated call cannot have used that name. No thread gets one from 1 s after the expiry.
Threads outside the pid namespace share one id, so only the second rule applies to them. A name of another link is not revoked, so neither rule covers it.
