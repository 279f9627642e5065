# The mount: coherence and permissions under the kernel's FUSE client

## Problem

A call that has returned on one mount must be visible on every other (P3), and a path walk must not reach the root
directory's set. The kernel caches names, attributes and pages by timeout, splits a system call into several requests,
and decides some results without asking. The decisions below come from reading `fs/fuse`, `fs/namei.c` and
`fs/dcache.c` of Linux 6.12 and `lib/fuse_lowlevel.c` of libfuse 3.14, and from runs on Linux 7.3.

All timings are from one 32-core machine at a load average of 50 to 110 from other jobs, with the variants
alternated. Only their ratios mean anything. Request counts do not depend on load.

## Who checks permissions

This choice was wrong, and [permissions.md](permissions.md) reverses it.

Requests for one operation by a user other than root, three directories deep, as kernel and server requests:

| Option | `stat` | Missing name | Small read | Publish |
|---|---|---|---|---|
| The mount checks (chosen) | 5, 2.1 | 4, 1.1 | 8, 2.1 | 18, 6.5 |
| `default_permissions` as well | 9, 6.1 | 8, 5.0 | 13, 8.1 | 34, 22.6 |

The kernel's check is a GETATTR for each component. It looks the same as a `stat`, so it needs current times, which a
path lease does not cover. The costs of checking in the mount: the kernel opens FIFOs and sockets without a request (15
pjdfstest checks fail), and a refused lookup drops a dentry that another user's working directory may be below.
Refusing the LOOKUP of a FIFO instead was rejected on paper: it would break `stat` and `unlink` of it.
`default_permissions` stays as an option for hosts where that matters.

## File content

This was the design until 0.2.1. [page-cache.md](page-cache.md) has its successor.

| Option | Result |
|---|---|
| `WRITEBACK_CACHE` | Not built: the kernel then ignores the server's size and mtime |
| Page cache, validated by a GETATTR before each read | Kept as `page_cache`. A 64 MiB file from a second mount: 396, 620, 640 MB/s in 1 MiB reads and 102, 123, 180 MB/s in 4 KiB reads |
| Direct I/O (chosen) | 1.1, 1.7, 2.3 GB/s and 143, 144, 146 MB/s |

Direct I/O refuses shared mappings unless `FUSE_DIRECT_IO_ALLOW_MMAP` (Linux 6.6) is negotiated, so older kernels need
the page cache for them. It was automatic there at first; because of the race below it is now an option, and a shared
mapping fails with `ENODEV` without it. With it the kernel drops pages when size or mtime change. A writer that restores the mtime defeats that:
the test read old bytes. The mount therefore reports ctime as mtime in the GETATTR that precedes a read, which no
application sees. One race remains: the kernel discards a GETATTR reply if another reply for the inode was applied
meanwhile, even an older one.

A model check of random operations through two mounts found that `sendfile` and `copy_file_range` returned overwritten bytes on
Linux 6.18.44, whose `splice` fills the page cache of a file with direct I/O. The mount now implements COPY_FILE_RANGE, which also
took `cp` of 500 MiB from 1.74, 1.75 and 1.74 s to 1.44, 1.12 and 0.99 s. Its first version lost acknowledged bytes of an
`O_SYNC` file when the mount was killed, because the request has no open flags; every copy now ends with a sync.
For `sendfile` the mount has no remedy. Dropping the pages after
each READ races with the caller, refusing the READ breaks programs without a fallback, and neither corrects the size.

## Flags that libfuse 3.14 does not pass on

It sets `FUSE_CAP_PARALLEL_DIROPS` by default and then leaves it out of the INIT reply. The mount patches the reply
through `fuse_session_custom_io`, for this flag, the mmap flag and `HANDLE_KILLPRIV_V2`. Missing names in one directory,
64 threads, one mount: 2,752, 3,018, 3,318/s without it and 9,603, 10,401, 11,034/s with it.

## Results that the kernel decides alone

Each was predicted from the source, and its test fails when the remedy is taken out.

| Failure | Cause | Remedy |
|---|---|---|
| Two mounts make the same rename and both succeed | The second kernel looks up the source before the first rename and the destination after it, sees one inode, and returns 0 | Consecutive lookups of two names by one thread never return the same node id |
| `rename` of a directory that another mount has moved: `ESTALE` | The lookup must move the cached dentry, which needs the rename mutex that the caller holds. The one retry fails the same way | A directory gets a new node id under a new parent |
| Looking up a former ancestor below an open directory: `ELOOP` | Outdated dentry ancestry | The same |

Answering the second lookup with `ESTALE` was rejected on paper: the mount cannot tell a rename from a `stat`, whose
retry must succeed.

A `stat` of a directory that had just been removed first returned `ESTALE`, on which the kernel resolves the path again.
That was wrong for descriptors: `opendir` calls `fstat`, and 1 of 23,144 listings of a directory that another mount kept
replacing failed. Directory nodes now keep their last attributes.

## Round trips that stay

- **GETATTR after LOOKUP.** Reusing the lookup's attributes would halve the server requests of a `stat`. But
  `open(O_PATH)` followed by `fstat` sends the same two requests, with any change of another mount between them, and no
  time bound is safe, since a commit can be acknowledged just after the lookup was served. OPEN reused the lookup's
  permissions for 10 ms at first, which let a reopen through `/proc/self/fd` pass a `chmod` that had returned. Now only
  root's does, and other users pay one more server request unless the file is leased: 3.1 for a small read, not 2.1.
- **Three lookups under the directory lock in a publish.** LOOKUP carries no intent, so the miss before a create cannot
  be folded into the create.
- **FLUSH of a read-only descriptor.** `FOPEN_NOFLUSH` would save one kernel request, but FLUSH is the only notice that a
  process has closed the file and so lost its `fcntl` locks.
- **A LOOKUP for each path component.** Entry timeouts under a path lease would save 9 of a publish's 18 kernel requests.
  Not built. An invalidation takes the parent's lock, which the call that caused the recall may hold.
  Short timeouts without invalidation start when the caller is next scheduled, so they have no safe bound.

## Signals

Replying `EINTR` to every interrupt would fail `stat` in any program with a signal handler, so only a fatal signal ends a
request, and only one without side effects. The first version looked for a pending `SIGKILL`, which the kernel sets for
any fatal signal. That guess was wrong when another signal was already pending: the test's process hung. The mount now
computes the fatal signals from the pending, blocked, ignored and caught masks.

## Locks

A session sends its whole list of locks on a file with every change, so splitting and merging ranges exists only in the
client, a renewal is the same request, and the set stores one record for each session and file.

Waiters poll with reads. At first they had no order, so a caller that locked again directly after its unlock nearly always won:
among four such competitors, a waiter missed a 10 s limit in 20 of 20 simulator seeds. A queue in the log would cost a commit for
each wait and a new format. The leader now keeps the order of the polls in memory and tells each waiter how many conflicting ones
precede it. Grants do not depend on it, so losing it is safe, and `F_SETLK` never fails without a holder. A strict order would
add deadlocks that Linux does not have, such as a reader that waits for a second reader behind a writer. Yielding therefore
ends after 1 s without progress.

`flock` and unlock in a loop on two mounts, three alternating runs of 2 s:

| | No order | Ordered |
|---|---|---|
| One process, locks a second | 1,093, 942, 1,015 | 882, 819, 914 |
| 16 processes, locks a second | 1,178, 1,017, 1,143 | 963, 921, 959 |
| Fewest and most locks of a process | 86-222, 67-191, 101-192 | 120-121, 115-116, 119-121 |
| Longest wait, ms | 249, 791, 477 | 33, 25, 31 |

A blocking call pays one read before its commit. With polls 1 ms apart for each position, not 0.5 ms, 16 processes reached only
650 to 690 a second.

The kernel sends RELEASE after the last `close` has returned, so a `flock(LOCK_NB)` on another mount directly afterwards failed 16
times in 500. FLUSH is synchronous but does not say whether it is the last. It now announces a possible release to the leader,
which holds a conflicting request for up to 250 ms. Repeating every failed attempt instead would slow a scan of locked files. The
first version waited for the announcement without a limit, and a test hung: during an outage, `exec` could not close its descriptors.
With a limit of 100 ms it still hung, for an older reason: the unlock in every FLUSH queued behind a renewal, even with nothing to unlock.

A client-side timeout alone does not protect the next holder: a client that was cut off repeats its write when the
network heals. In the simulator that write succeeded in 10 of 10 seeds. An expired record now stays for 20 minutes and
refuses it. Only writes of a session that holds locks pay for that check.

The record is in the inode's slot, so a late write to a later chunk still changed bytes in place under the next holder's
lock. The expiry now raises the data epoch of every reserved chunk, and no lock is granted until that is done. Refusing
at the chunk without the wait would need the next holder's reads to be commits.

## Replies on other threads

Under a load of lookups, 60% of the mount's event loop went into waking callers: each reply sends an interrupt to an idle
virtual CPU. The commit "Write bursts of replies to the kernel on other threads" hands all but the first small reply of a
loop iteration to two threads. Idle 32-core machine, three alternating runs of 2 s:

| Operations a second | One thread | Reply threads |
|---|---|---|
| Cold stat, 4 mounts | 36,133, 35,477, 36,970 | 40,563, 40,197, 43,571 |
| Cold 4 KiB read, 4 mounts | 15,628, 15,533, 17,369 | 19,866, 18,415, 18,800 |
| Publish, 4 mounts | 2,502, 2,322, 2,680 | 2,574, 2,333, 2,688 |
| Create, 32 mounts | 20,824, 17,825, 20,123 | 13,400, 15,704, 18,013 |

It gains 15% on reads, nothing on the main job, and loses 20% on a host whose cores are busy, as a pipeline's are. The
commit also has a check for spare cores, which was not measured. It was reverted.

## A stat during a truncation

The promise checker saw one size go backwards in 2.5 million calls: a `stat` returned the old size while another thread
of the same mount was in `ftruncate`, after a second mount had seen the new one. The mount's replies were right. With the
SETATTR reply delayed by 1 s, Linux 7.3 kept returning its own old size for that second, whatever GETATTR said.

A GETATTR now waits until the truncation is answered and its caller has run, which `/proc` shows, and then reads the
attributes again. It waits for one truncation only, or a thread that truncates in a loop would starve it. A reproducer
went from 6 wrong sizes in 66,700 observations to 0 in 58,684 and 52,667. The mount cannot see a truncation before the
kernel has sent it, so a window of one request's delivery remains. Giving `stat` another node meanwhile would not help `fstat`.

In Linux 6.12, `fuse_do_getattr` gives `stat` the size in the reply even if it does not cache it. On 6.18, a mount without this wait
gave no wrong size in 58,372 observations. The source of 7.3 was not available, so the cause there is inferred from its behaviour.
