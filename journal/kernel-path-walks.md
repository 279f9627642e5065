# The kernel answers path walks by default

## Problem

In 0.5.0 every directory of every path cost a GETATTR, and often a LOOKUP and a GETXATTR. Everyday programs ran at 0.34 of MooseFS's speed, and at full size callers spent 63% of their time
in 72 such requests for each publish. [Attribute timeouts](kernel-directory-cache.md) were an option, because nothing ended them on a frozen mount: the kernel starts a timeout
when the caller resumes, and a cached ACL has none.

Figures are from an idle 32-core virtual machine with Linux 6.18, unless they say otherwise. "The mix" is `shoal bench mixed --depth 5 --clients 128` on 8 mounts and 12 servers.

## The limit

A FUSE daemon that keeps the tree in memory, under the mix:

| | Requests for a publish | Daemon µs | Publishes/s |
|---|--:|--:|--:|
| No timeouts | 60.7 | 974 | 8,210 |
| The rule below | 21.1 | 328 | 23,900 |
| All timeouts, CREATE, no FLUSH | 11.8 | 186 | 39,300 |
| The rule, 4 threads; `io_uring` with one thread; with one for each CPU | 21.1 | 359; 334; 195 | 37,900; 23,800; 66,600 |
| The rule, and each change takes 0.5 ms; 1.5 ms | 21.1 | | 14,000; 7,500 |

The busiest directory has 29% of the publishes, and its lock is held for two commits. So commits, not walks, limit the main job next.

## Decision

The [specification](specifications/caching.md#names-and-attributes-in-the-kernel) has the rule. It rests on these properties of the kernel:

- `FUSE_NOTIFY_INVAL_INODE` takes no inode lock, drops the ACLs and raises `attr_version`. The kernel then discards the reply to each earlier GETATTR, however late its caller resumes.
  That is false for a LOOKUP, whose inode may not exist yet, so only a GETATTR gets an attribute timeout.
- A thread stops only on its return to user space. One that waits inside `io_submit` therefore executes the rest of its list, the notifications, before `SIGSTOP` or a freezer takes effect.

| Stale answers of a prototype, Linux 7.3 | Without the guard | With it |
|---|--:|--:|
| Mount and watchdog under `SIGSTOP`, or freezer v1 or v2: the ACL; the mode after a stalled caller | 12 of 12; 12 of 12 | 0; 0 |
| Both event loops held without a signal | 4 of 4; 4 of 4 | 0; 0 |
| `SIGSTOP` on Linux 6.12 and 6.18 | 12 of 12 | 0 |

Rejected on paper: `FUSE_NOTIFY_INC_EPOCH` detaches mounts. A longer wait at the server cannot bound a late start. Checks in the mount miss FIFOs and capabilities.
Validation at a call's last request misses `stat`, `access` and `chdir` of directories.

## Options, with the prototype's figures

Rows marked ! give wrong answers, and are upper bounds.

| The mix | Requests | Mounts' µs | Publishes/s |
|---|--:|--:|--:|
| 0.5.0 | 46.5 | 2,735 | 3,596 |
| 0.5.0 with 16 mounts | 47.5 | 2,678 | 4,422 |
| ! No reads of `/proc` | 44.8 | 2,388 | 3,885 |
| Entry timeouts alone | 44.0 | 2,541 | 3,815 |
| The former option `directory_cache` | 31.6 | 2,251 | 3,814 |
| **The rule** | **23.1** | **1,767** | **4,350** |
| The rule with 16 mounts | 23.7 | 1,891 | 5,029 |
| ! With the attributes of busy and wide directories | 18.1 | 1,343 | 4,541 |
| ! With the entries and attributes of files | 20.5 | 1,646 | 4,514 |
| ! With no `/proc` | 23.3 | 1,451 | 4,369 |
| ! With CREATE, and no FLUSH | 21.1 | 1,710 | 4,305 |
| ! With those four | 13.4 | 1,062 | 4,450 |

| Seconds; kernel requests | 0.5.0 | The rule |
|---|--:|--:|
| `ls -lR` of 3,450 entries | 6.85; 61,600 | 1.92; 16,000 |
| 8 imports of NumPy and pandas | 6.57; 317,000 | 2.76; 64,000 |
| `git status` | 1.01; 16,400 | 0.40; 5,600 |

| `ls -lR`, seconds | Daemon in memory | The rule |
|---|--:|--:|
| The loop sleeps | 1.00 | 1.75 to 1.95 |
| **It polls for 50 µs** | 0.34 | 1.28 to 1.50 |
| It moves to the caller's CPU under `SCHED_IDLE`, which can starve recalls | 0.27 | 1.13 |
| `io_uring`, a thread for each CPU. The kernel has it off by default | 0.21 | |

The mount polls only after an immediate reply, when its last 8 requests came from one thread and a core is spare. So a loaded mount pays nothing.

## Result

With the [leased times of busy directories](busy-directory-times.md), [one request for a small file](small-file-reads.md) and the shorter commit path. Each row turns one part off; three alternating runs.

| The mix | Kernel requests | Mounts' µs | Publishes/s |
|---|--:|--:|--:|
| **Default** | **18.9 to 19.3** | **1,352 to 1,398** | **4,475 to 4,670** |
| No timeouts at all | 60.3 to 60.8 | 2,971 to 3,147 | 3,431 to 3,734 |
| No `ReplyQueue` | 19.3 to 19.4 | 1,296 to 1,451 | 4,143 to 4,550 |
| No `NamePrefetcher` | 19.1 to 19.3 | 1,354 to 1,382 | 4,307 to 4,451 |
| No content with a lookup | 19.0 to 19.4 | 1,369 to 1,461 | 4,335 to 4,628 |

| | Default | No timeouts |
|---|--:|--:|
| Main job with growth and a leader's kill, publishes/s | 4,133 to 4,573 | 3,414 to 3,501 |
| Its longest stall, ms | 291 to 320 | 308 to 315 |
| Directories published by a rename, a second | 207 to 221 | 197 to 206 |

We expected to delete `ReplyQueue`, which has less than half of its requests left, and `NamePrefetcher`, which reads `/proc` during a publish. Their medians are worth 8% and 5% of the rate, so both stay.
The variants ran in the table's order, and later ones may have been slower for that reason. The poll changes nothing for one thread's publishes, which wait for commits: 370 to 393 against 365 to 380 a second.

The goals were 18 requests and 1,000 µs. Of the 19, GETATTR has 5.7 and LOOKUP 4.8: files and missing names get no timeout, and each own change revokes its directory's grant.
The busiest server's loop is at 92%. The mount's profile is flat apart from wakeups and context switches. Reads of `/proc` take about 5%: for a file's first WRITE, and for a busy directory without a lease.

## What was wrong in the prototype

| Guess | Finding | Now |
|---|---|---|
| `SIGKILL`, too, interrupts only the guard's read | On Linux 7.3 it ends the list. A test with a pipe got 3 of 3 writes after `SIGSTOP`, and none after `SIGKILL` | The watchdog invalidates the grants of a killed mount |
| A caller soon proves that its entry timeout has started | One that computes after `mkdir` gave `EEXIST` never does, and one that waits for the parent's lock looks like one in reclaim. A change of the entry then blocked the parent for good | Only a revalidation gets a timeout. The kernel applies that without a sleep, so any sleep is a proof, and so are 10 ms of CPU time |
| An entry without a lease must expire | The notification needs the parent's lock. Its holder waited for the timeout, which raised the main job's longest stall from 0.3 to 0.4 s | After 0.5 ms the mount also fetches the entry. Only a changed one is waited for |
| A young directory's entry is worth caching | `mkdir`, one file and `rename` left an entry in the busy destination, for which each walk there waited | It needs 16 walks, and a rename or `rmdir` queues its notification at once |
| A short lease covers an entry until its recall | The server does keep it after its holder's own change, but sends no recall for that change | An own rename or `rmdir` ends the entry's lease |
| A caller that is runnable soon resumes | One under `SCHED_IDLE` on a busy CPU delayed every walk through the parent of a renamed directory by up to 5.6 s | An own thread's failed revalidation unhashes that dentry, which takes no lock. The same test then saw at most 0.5 s |
| A move can wait for every entry timeout | That starved caller then left `getcwd` with `ENOENT` for up to 6 s | The move copies the entry to the new name instead. The error lasts at most 0.4 s in that load, against 0.3 s in 0.5.0 |
| A grant can check its whole path | Creating 16,400 nested directories took over 600 s instead of under 40 | No grant beyond 64 levels |
| No process enters a directory without a request | A `chdir` under a grant, just after the periodic scan, was never found on an idle mount | The scan repeats while grants exist |
| A guard can have 512 slots | `fs.aio-max-nr` then admits 127 mounts | 16 events, which grow to 64 and 256 |
| The flag alone proves that the guard covers a reply | The process can stop between the check of the lease and the read of the flag | The clock is read after the flag |

## Callers that `/proc` does not show

The mount learns from a LOOKUP that such a caller may work in a directory, or have a mount on it. A walk that the kernel answers sends none.

| For a mount in its own PID namespace | Verdict |
|---|---|
| Treat each granted directory as a mount point of such a caller | Exact, but a lookup that races with a remote rename then gives `EINTR` to ordinary callers. 2 of 66 fault tests failed that way |
| No grant for the root, and none at all after the first such caller | Misses a caller that starts at a bind mount, a passed descriptor or `/proc/PID/cwd` |
| Attribute timeouts without entry timeouts | Rejected on paper: each LOOKUP drops the attributes and the ACL, so it saves nothing |
| **No grants, unless the option `visible_callers` rules such callers out** | Exact. Without the option, each directory of a path costs a request, as in 0.5.0 |

If the mount is killed together with its watchdog, nothing can send a notification. Attribute timeouts end within their lease, and every request fails. Only `fgetxattr` of a cached ACL still answers.
The same holds after `umount -f`, because Linux 7.3 refuses notifications on an aborted connection. The mount had then acknowledged recalls at once, and `fstat` gave an old mode. It now waits for the timeout.
