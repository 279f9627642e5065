# A path lookup failed with ESTALE after remote renames

Found by the promise checker, in `quiet-ancestor` under `expire-locks`: `stat` failed while an ancestor was renamed four times. It is K106.

**Cause.** A LOOKUP that returns a known directory under a new parent makes `__d_unalias` try the rename mutex and the old parent's lock.
If either is busy, the kernel itself gives `ESTALE`. It repeats most calls once, and the mount gave the repetition the same kind of reply,
after waiting at most 5 s for one move. The checker's run kept no requests, so the test reproduces its symptom and not its exact sequence.

**Fix.** `RestartDetector` recognizes a repeated call. Its lookups return a temporary node, which needs no move.
A path through such a node would miss mount points, and `getcwd` would fail inside it. So the repetition first waits for the running moves, without
any lock and for up to `request_timeout`, if mounts are below the directory or the call can keep it. A temporary node that is kept follows later renames.
Before a repeated `chdir`, a thread of the mount resolves the same path until that needs no further move.

The same mistake in reverse: a `rename` always got temporary nodes, and so used the directory that a mount point covers.

**Rejected on paper.** Waiting inside the LOOKUP deadlocks with a rename that holds the mutex and waits for the new parent. A move to a private
name first would show that name in `getcwd`.

**Cost.** A repeated call reads `/proc`, and can wait for an unrelated move.

**Open.** The kernel's attempts are limited, and it has no notification that moves a dentry.

| Case | Result |
|---|---|
| The mount cannot read the caller's system call, so it could be `chdir` or `mount` | `ESTALE` as before: `mount/locked-parent-delays-move.hidden-caller` |
| The repetition of a `chdir`, or of a path with mounts below, meets a further move and a busy lock | `ESTALE` |
| `mount`, `chroot`, `inotify_add_watch` and other rare calls, which get no temporary node | `ESTALE` as before |
| A directory is opened through a temporary node | `getcwd` after `fchdir` fails or shows a private name, and `flock` and `inotify` on it are separate from those of other descriptors |

**Test.** `mount/lookup-fails-after-directory-moves`, and its variant `bind-mount`.
