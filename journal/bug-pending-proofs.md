# Calls hung or failed because an earlier caller kept computing

Three models that tested the mount independently found this, and a seeded comparison with a model found one more case.

## How it showed

A job called `touch`, `chmod` or `truncate` and then computed, or ran outside the mount's PID namespace. Once another host had changed that file, `stat` and `open`
stalled for up to a minute, and gave `ESTALE` or `EBUSY`. No calls overlapped. The earlier tests missed it, because their callers sleep between calls.

## Cause

The kernel applies a reply later, under the inode's lock. `KernelSize`, `ReplyTracker` and `WritePath` each track that, and each had a state that only a sleeping caller could end.
One acquisition of the lock ends them all. It was started too late, or its waiter gave up on a timeout that is meant to break deadlocks.

## Fix

Whoever needs a proof starts the lock's acquisition first. A request that arrives under the lock is itself the proof. A timeout counts only the time in which the own thread is blocked.

| Mistake | Fix | Tests |
|---|---|---|
| A pass changed the size before the barrier, which was then dropped with the last handle | The pass waits for the barrier first | `busy-job-blocks-stat-of-changed-file`, `busy-job-fails-stat-of-rewritten-file`, `remote-write-and-chmod-give-lasting-estale` |
| A symbolic link refuses an ACL with `EOPNOTSUPP`, which did not count as a proof | It counts | `remote-chown-of-symlink-gives-lasting-estale` |
| A SETATTR waited for the lock that its own caller held | Its arrival is the proof | `sequential-calls-match-model` |
| A failed write left `continuation_offset_` set, so the next sequential write was ambiguous, failed, and set it again (K132) | The offset becomes a possible size, which a barrier removes | `one-ebusy-fails-later-overwrites` |
| A LOOKUP waited 50 ms for an installation whose proof began after 50 ms. The call then took the lock, and either blocked that proof for 5 s or was checked again without its groups | The proof starts at once, and the wait omits the time in which the own thread is runnable | `chgrp-after-remote-chown-gives-eperm`, `sequential-calls-match-model` |
| `fsetxattr` takes the lock without a LOOKUP, so it blocked the proof that its own check needed, and gave `ESTALE` | The proof of a file that stays open starts by itself after 50 ms | `busy-job-blocks-fsetxattr` |
| On a loaded host, the wait for a barrier ended after 250 ms. If `/proc` belonged to another PID namespace, it ended as soon as the barrier's thread began its call | `KernelCaller::has_runnable_call` decides, for up to 5 s | `one-ebusy-fails-later-overwrites` |
| The wait for an installation counted the time in which the mount was paused (K105) | It counts at most one step for each wakeup | `OwnRequestClockTest` |

## What did not work

- Starting the former owner's proof at once, alone, left `chgrp-after-remote-chown-gives-eperm` failing for 2 to 4 of 5 files at a load average of 130.
  The fix also counts an own thread that sleeps in `open_tree` or `close` as runnable, because a detached mount waits for an RCU grace period.
- A proof after every SETATTR was not built. It would cost an untraceable `tar` a thread and a detached mount for each file.
  So `fsetxattr` can still give `ESTALE` if it follows both changes, or its `open`, within 50 ms, or if its descriptor is of a directory.
- Letting a barrier finish without handles was not built. A new `CachedFile` can start another barrier on the same `KernelSize`, which the old one would then end.

## Cost and limits

A pass after a SETATTR waits for one barrier. On an overloaded host, a LOOKUP after a change of permissions, and another client's write, can wait up to 5 s instead of failing later.

The single `EBUSY` of `stat` in K104 fits the first row. It was not reproduced, and K104's `ftruncate` stays undiagnosed. K133 had [another cause](bug-append-test-exceeds-its-timeout.md).
If another call holds the root's lock for over 50 ms, the first `chgrp` or `chmod` of a new owner outside the PID namespace is still checked without its supplementary groups.

## The test of the kind

`sequential-calls-match-model` makes seeded calls that never overlap, on three mounts. Each caller then exits, sleeps or computes. In 0.4.0, 9 of 36 sequences failed with closed files, and 12 of 88 with open ones.
`varied-callers-match-model` adds traced callers, killed readers, overlayfs and root squash. Any error fails a sequence, and so does a call of over 15 s.
