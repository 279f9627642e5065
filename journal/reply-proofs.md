# Proofs that a caller has applied a reply

## Problem

A thread applies its reply when it resumes. `src/mount/dentries` assumed that after a timeout. `mount/stalled-hidden-rename-keeps-old-parent` showed one wrong answer.
Reading the other timeouts gave `access/stalled-chmod-restores-old-mode`, in which 69df01d7 grants a revoked permission.

## Decision

`ReplyTracker` accepts the thread's next synchronous request, its interruptible sleep, stop or exit after the reply was sent, or an own thread's acquisition of the lock
that the caller holds. It tries the lock only after 50 ms, because an exclusive waiter blocks the lookups behind it.

| Former assumption | Now |
|---|---|
| A dentry has moved after 5 s, after 10 ms of CPU time, or in any sleep after a LOOKUP | A proof. Without one, calls wait and give `ESTALE`. An own move waits for the replies that could undo it |
| A SETATTR or LINK is applied after 50 ms | A proof, if its permissions differ from the current ones. Otherwise `ESTALE` after 5 s |
| A GETATTR that arrives 2 s after an invalidation was created after it | Only a thread's second request was, or the first such check has been applied |
| A former owner's check is over after 2 s | The mount checks a former owner until the kernel forgets the node, or a lock proves the end of that check |
| Threads without an id have the latest LOOKUP's node after 1 s | The servers check, until a removal or rename has consumed the record |
| The link count is decremented after 2 s | Only a proof ends the refreshes. Replies are still discarded for at most 2 s, which risks only the known `ENOENT` of `link` |

## Options for the lock

| Option | Result |
|---|---|
| `FUSE_NOTIFY_INVAL_ENTRY` of a missing name | Rejected on paper. Its `ENOENT` does not show whether the kernel took the lock |
| The same with the moved name and `FUSE_EXPIRE_ONLY` | Used first. It needs no path or permission, but the dentry must be in use, and older kernels would detach its mounts |
| `mkdir` of a name that the mount refuses | Used otherwise. A plain lookup takes only the shared lock, which a stalled LOOKUP does not exclude |
| Take a file's lock after every unproven SETATTR | Rejected on paper: a thread for each such call. So a GETATTR with a handle, which can hold that lock and checks nothing, no longer waits for an installation |

## Regressions for callers without an id

A second model found three calls that 69df01d7 permitted and the first version refused.

| Call | Error | Remedy |
|---|---|---|
| Any, through an unreachable directory after a remote `chmod` | `ESTALE` without end | The node keeps every set of permissions that the kernel may have. If none grants the user more than the current one, the call proceeds after 2 s |
| `fsetxattr` after a local `futimens` and a remote `chmod` | `ESTALE` after 5 s, in 3 of 4 stress runs | The same comparison, after those 5 s |
| `fchmod` by a privileged former owner other than root | `EPERM` without end | An own thread takes the inode's lock after the installation, on a mount that has had such callers |

Proceeding at once was rejected on paper: the notification makes the kernel discard the first reply, so a newly granted right would give `EACCES`.

## What still depends on time

- `kRevalidationDelay`: a LOOKUP of the old name is no revalidation if its thread's previous reply followed the move, which no test stalls. A caller without an id has only the arrival 20 ms after the move, and a move within one parent counts as applied after 20 ms. A wrong `ENOENT` detaches the mounts below the directory.
  The two requests are equal, and the kernel holds no lock for a revalidation.
- `kMountRetention`, `kMaxWalkStepTime` and the timeouts of `RenameArbiter` affect `getcwd` and those mounts.

## Changed tests

| Test | Change |
|---|---|
| `LookupHistory.ThreadsWithoutAnIdDoNotVouchForEachOther` | It required the deleted timeout. It now requires a new LOOKUP |
| `PendingMovesTest.RenameIsPendingWhileItsThreadSleepsUninterruptibly` | The same checks through `ReplyTracker` |
| `access/dot-ignores-unmapped-group`, `mount/creation-misses-inotify`, `namespace/untraceable-caller-sees-old-directory-mtime` | More cases: symbolic links and a permitted `stat`; a rename; overlayfs |
| `mount/old-name-lookup-disturbs-mount` | Both variants now check the mount first. `.hidden-mount` also covers a bind mount, and accepts the `EINTR` that the other variant reports |

The second model found the first three rows as strict as before, and wrote the last.

The first version of the stalled `chmod` test took 166 s: `waitid` for the stopped mount also waited for its thread on the inode's lock.
No test stalls a caller for the last four rows of the first table.
