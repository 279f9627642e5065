# Following a directory that another mount renames

## Problem

The kernel resolves `..`, `getcwd` and mount points from its own dentries. After a rename on another mount, `../settings` read and
deleted the old parent's file, and a lookup of the old name detached a bind mount below it.

FUSE has no notification for a rename. But `d_splice_alias` moves a directory's dentry when a lookup returns its node elsewhere, so a
thread of the mount looks up the new path.

## When to move

| Option | Verdict |
|---|---|
| In the recall of a lease on each directory that the kernel holds | Rejected on paper. After one `find` that is every directory. A recall also precedes a rename that can still fail, and a stopped mount misses it |
| In the GETATTR that precedes `..`, if the parent has changed | Chosen for safety. It needs no message, and fails with `ESTALE` if the move does |
| On an announcement after the commit | Chosen for `getcwd`, which sends no request. Watches are only in the leader's memory, so they cost no log entry |

A directory stores its parent's id but not its name. Without an announcement, the name comes from a listing of the parent.

## Which directories

A move takes the rename mutex with a trylock, and the new parent's lock. Two mounts that rename directories of one queue would each
wait for the other's move under those locks. So only directories at or above a working directory or a mount point move at once. Any other
gets a new node, as before, and moves only if a descriptor still uses the old one.

The kernel reports neither `chdir` nor `mount`, so the mount scans `/proc`. The first version read `mountinfo` once for each mount
namespace. It read that of a kernel thread, whose root shows no mounts, and three tests failed. The key is now the namespace and the root.

Median of 20 renames of a directory, with about 750 processes and a load average of 180 on 32 cores:

| Another mount | 0.2.1 | Now |
|---|--:|--:|
| Has not seen it | 4.4 ms | 5.9 ms |
| Has called `stat` on it | 2.8 ms | 27 ms |
| Has a working directory in it | 2.6 ms | 98 ms |

## Starvation

Under the promise checker on 8 machines, 8 of about 336 renames failed with `ESTALE`, and `..` failed or took up to 56 s. Longer timeouts and
repeating a move during outages had not helped. Two mounts of one host were suspected of disturbing each other's scans, but a scan sends no request.
These causes were found by reading; only the first was measured by itself.

| Cause | Remedy |
|---|---|
| Queued renames pass the mutex on, so a trylock never gets it. Pausing a thread after its rename does not stop other threads from joining the queue | While a move is failing, a thread in `rename` pauses during its path walk. So do creations and removals in the old parent |
| After 5 s of that, the move and the call failed | Contention is retried until `request_timeout` |
| A GETATTR compared the parents again after its move, so it ended only if the directory stood still | Any parent fetched after the request arrived is right, so two moves suffice |
| While a descriptor's node was moving, lookups returned it. Under the caller's own rename mutex that is always `ESTALE` | They get a new node |
| A rename's permission checks waited for a move that its own mutex prevents | They need none if its paths have no `..` |
| An announcement waited for a descriptor's move, while its sender held the mutex that its own moves need. Two mounts then waited 1 s for each other | It waits only for working directories and mount points |

The request history alone cannot show that a thread holds the mutex: after a rename that the kernel refused, the next path walk looks the same. Hence the paths are read.
A path can be outdated when its turn comes, so a step is refused if the node's parent was confirmed after the fetch.

| On a shared machine with a load average of 50 to 280 | Without the first remedy | With it |
|---|--:|--:|
| Six moves against 24 renaming threads | 39 s, 43 s | 5.9 s, 7.9 s |
| Longest `moved-directory` call, checker on 2 saturated cores with faults | 17 to 32 s (5 runs) | 10 to 21 s (20 runs) |

A scan's system calls cost 32 µs of CPU for each process, whatever its threads. An idle mount reuses its last scan. By extrapolation, 300 busy mounts on a host with
5,000 processes would spend 3 cores on periodic scans. One scanner for each host would remove that, and is not built.

Also not built: a `rename` by the own thread, which would queue for the mutex. It needs write permission and a writable mount, so the lookup would have to stay beside it.

## Moves that waited for each other

In the promise checker, `..` took up to 70 s. Timers in the mount showed where a move's time went: one of 13.6 s waited 12.9 s for other moves.
Only one plan ran at a time, and a contended one repeated its lookup for 2 s. Each success also released the paused renames, so the next plan waited for the mutex's queue again.
The first guess, a path that changes during every fetch, was wrong: most fetches took under 0.2 s.

Plans that move only their last node now run concurrently unless they share that node or its location, and renames pause while any of them is contended.
The first version ran a plan alone if its new parent had no node yet, which left `blocked-moves-delay-other-move` at 23.7 s, against 23.5 s before. Such a plan now moves the ancestors first.

The longest call during a fault, in seconds, on 8 cores that other jobs shared. Each column is one run:

| Fault | Serial plans | First version |
|---|--:|--:|
| `kill-all-leaders` | 5.6 | 2.7 |
| `no-majority` | 10.8 | 6.0 |
| `pause-config-leader` | 4.6 | 1.9 |

The 70 s did not recur: with a second checker on the same cores, serial plans took up to 25.6 s. Two concurrent checkers with the final version took up to 20.2 s, at a load average of up to 220 instead of 130.
Those calls were not traced. A move still waits for every rename that is queued for the mutex, and a rename can pause at each component of its paths.

## A caller that moves the dentry late

Once in 2.3 million calls on saturated cores, the promise checker saw `..` lead to the old parent, 10 to 30 ms after another client had seen the rename.
Kernel timeouts, proxies and short leases were new, and were suspected first. Reading found no gap in them:

| Suspect | Why not |
|---|---|
| A lease that the parent's change does not recall | That step recalls the path, directory and short leases, and reads wait for its intent |
| An attribute timeout that starts after the recall | The invalidation raises the inode's version, so the kernel discards the reply |
| The last attributes, as the reply to a permission check | The parent is compared with that of current permissions |
| A wait that times out | The call fails with `ESTALE` |

The defect that reproduced the symptom needs no cache. For the mount's own rename, the node table took the new parent at the reply. But the kernel calls `d_move`
only when the renaming thread resumes. A GETATTR in between confirmed the new parent, and `..` then followed the old one.

A LOOKUP that returns a node under another parent also moves it on resumption, and so could undo a later move by the own thread. That was found by reading, and has no test.

`PendingMoves` now records both kinds of reply. Until one is applied, no parent is confirmed and the directory gets no attribute timeout.

| Evidence that the reply is applied | Use |
|---|---|
| The thread's next GETATTR | The usual case. It costs nothing |
| `/proc` shows the thread asleep, ended, or 10 ms of CPU time later, as for [timeouts](kernel-timeouts.md) | Other callers and the own thread wait while it is runnable. A replacing rename that sleeps in the kernel before `d_move` would count too early |
| The own thread finds the dentry at the new path | For a hidden thread. Rejected on paper as the only method, because each rename would cost a scan |
| 5 s have passed | For a hidden thread, if nothing has verified the move by then |

The test gives the renaming thread `SCHED_IDLE` on a busy CPU after the commit. At a load average of about 100 on 32 cores, `..` was wrong in 7 of 12 rounds before, and in 0 of 36 after.

## A lookup of the old name

Such a LOOKUP holds the directory's dentry, wherever it has moved meanwhile. `fuse_dentry_revalidate` leaves three choices:

| Reply | Effect |
|---|---|
| `ENOENT` or another node | `d_invalidate` detaches every mount below the dentry |
| The old node | The old name exists after the rename has returned, and `mkdir` of it fails with `EEXIST` |
| `EINTR` or `ENOMEM` | The call fails, and the dentry stays |

With a mount below it, the reply is `EINTR`. Otherwise it is `ENOENT`, and a second lookup of the new name restores the dentry. A LOOKUP
that arrives more than 20 ms after the move is taken as a new one, so a thread that stalls for longer in the kernel can still detach a mount.

## Mounts of invisible processes

`mountinfo` is readable without permission to trace, so only another pid namespace or `hidepid` hides a process's mounts. A process must resolve a
mount point, and its LOOKUP shows whether it is hidden. Each directory that such a process has looked up counts as a mount point, with its ancestors.

| Other option | Verdict |
|---|---|
| Recognize `mount` by a LOOKUP without a following GETATTR | Rejected on paper. A descriptor or working directory can be the target |
| Ask the kernel with `FUSE_NOTIFY_DELETE` | `fuse_reverse_inval_entry` calls `d_invalidate` before it tests `d_mountpoint` |
| Count every directory | Rejected on paper. It would also cover a namespace that has no process, but on every host a lookup of an old name could fail with `EINTR` |

## What stays

`getcwd` cannot be right while the mount process is stopped. A directory that was moved and then removed has no parent on any server, so
`..` from a directory that another client removed fails.

In a stress run, three mounts moved three directories among three parents for 15 s, while four processes worked and renamed inside
them. Every `getcwd` and `..` was right at the end. Of 757 operations, 3 failed with `ESTALE`, and the slowest took 2.2 s.

## A slow scan outlasts the announcement

`DirectoryMoveTest.WorkingDirectoryFollows` failed in 3 of 266 runs, all in the same three seconds, at a load average of about 200. A move starts with a scan of `/proc`,
and the leader waits only 1 s for the acknowledgement. The same renames in a loop:

| The mount's `/proc` | Rounds | Rename, median and maximum | Old path from `getcwd` |
|---|--:|---|---|
| The whole host | 292 | 0.22 s, 1.5 s | 2, each after a rename of over 1 s, and right 0.4 to 0.6 s later |
| Its own pid namespace, two minutes later | 186 | 0.05 s, 0.15 s | 0 |

This stays open. The timeout also breaks deadlocks, so a fix needs the mount to report that it is still scanning, through its proxy and the leader to the renaming client.

## A creation that paused under the lock

`open` with `O_CREAT` and `link` check the directory's permissions under its lock without a directly preceding LOOKUP, so they paused there for a blocked move.
[The promise check](promise-check-0.4.0.md#renames-that-stalled-for-77-s) has the evidence and the fix.

That rule took any preceding GETATTR for a check of the same call. So a process that created names in its working directory and called `stat` on each never paused.
With 8 such processes, `..` of a moved subdirectory was blocked until they were stopped: after 15 s in 3 of 3 runs, and after 60 s in `creations-starve-move`, for both `open` and `link`.
Absolute paths were not affected, because the LOOKUP of the directory precedes its check. Before that rule, the same workload paused under the lock, and had not ended after 45 s.

While a move is contended, the mount now records the system call of each thread's last GETATTR. A GETATTR of a different call is that call's first, so it belongs to the path walk and may pause.
The lookup of `..` then took at most 0.01 s. No creation failed in either version. A `stat` of the missing name before each `open` did not starve the move even without this change.
