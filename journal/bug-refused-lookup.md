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

**Cost on older kernels.** For a name that the kernel has cached, a squashed caller can learn that it exists: `open` with `O_PATH` succeeds, and `mkdir` gives `EEXIST`. It can enter a file system that is mounted on that name.
After such a lookup, that user's `fstat` of an earlier descriptor of the file gives `EACCES`. A revalidation that times out still unhashes a file's dentry there.

A model that tested the fix independently showed that `statx` with `AT_STATX_DONT_SYNC` gives the size and owner too (`squashed-root-finds-private-name`, expected to fail on those kernels).
Release 0.4.0 refused both. The fix stays, because there any refused `stat` by root detached other users' mounts. Refusing those two calls would need a new inspection of callers.

**Tests.** `refused-lookup-gives-eintr-for-good`, and on Linux 6.12 and 6.18 `refused-lookup-unhashes-open-files` and `squashed-root-uses-cached-name`.
