# A refused lookup gave `EINTR` for good, or unhashed a dentry that others used

Models that tested the mount independently found both, on root-squash mounts.

**How it showed.** Root's path through a private directory gave `EINTR` every time, if the next name could have a mount below it. Python's `open` never returned.
On Linux 6.12, root's refused `stat` also detached a user's bind mount, showed its open file as deleted, and made its `getcwd` fail.

**Cause.** The kernel lets root pass the directory, so the mount refuses the LOOKUP. That request revalidates a dentry which all users share, and older kernels unhash it after any error but `EINTR` and `ENOMEM`.
The mount took the refusal for a changed name, and protected mounts below directories with `EINTR`.

**Fix.** Linux 7.3, with protocol 7.46, keeps the dentry, so the mount returns `EACCES`. On older kernels, a refused LOOKUP that finds a node of the kernel succeeds, and the node records the user and the directory.
Each request of that user that can follow a path repeats the directory's check. The record outlasts the call, so an `O_PATH` descriptor gives no access either.
A symbolic link is still refused at once, because the kernel follows it from its cache.

**Rejected.** The parent's GETATTR cannot refuse the search: it looks the same for a `stat` of the parent, and a caller outside the PID namespace shows no path.
Refusing only the caller's next request would leave `O_PATH` and `/proc/self/fd` as a way in.

**Cost on older kernels.** For a name that the kernel has cached, a squashed caller can enter a file system that is mounted on it.
After such a lookup, that user's `fstat` of an earlier descriptor of the file gives `EACCES`. A revalidation that times out still unhashes a file's dentry there (`lookup-timeout-detaches-file-mount`).

**Regression.** A model that tested the fix independently showed that `open` with `O_PATH` succeeded on a cached name, and that `statx` with `AT_STATX_DONT_SYNC` gave its size and owner (`squashed-root-finds-private-name`).
`mkdir` gave `EEXIST`. These calls send no request after the LOOKUP, and release 0.4.0 refused them.

The first guess was that refusing them needs a new inspection of callers. But such a call sends no GETATTR for its target either, so each GETATTR of a directory in it checks a search.
The mount already reads the call's registers for that request, to refuse `chdir`, and now refuses these calls in the same way (`squashed-root-probes-cached-name`).

Before Linux 6.6, `statx` with an empty mask does send a GETATTR for its target. It got a spurious `EACCES` for a directory that the caller may not search, so the rule now applies to it only from protocol 7.39 on.

That leaves calls whose flags the mount does not know: `openat2` (the variant `openat2`, expected to fail on those kernels), `io_uring`, and callers that it may not trace. Errors that precede every request, such as `ENOTDIR`, also show that a name exists.

**Tests.** `refused-lookup-gives-eintr-for-good`, and on Linux 6.12 and 6.18 `refused-lookup-unhashes-open-files` and `squashed-root-uses-cached-name`.
