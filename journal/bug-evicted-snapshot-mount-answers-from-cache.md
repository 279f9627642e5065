# An evicted mount of a snapshot answered from its caches

Found by a model that tested release 0.4.0 independently: `evicted-snapshot-mount-answers-from-cache` and its variant `recovery`. `stat`, `open` and `read` kept succeeding.

**Cause.** The mount gave the kernel names, attributes and pages for a day, and held no lease, since a snapshot never changes.

**Fix.** Attributes expire with a `SnapshotLease` of 2 s, which is below the time that an eviction waits. The kernel renews a directory's attributes before it uses a cached name,
and a file's before it reads a cached page, so names and pages stay cached without limit. An eviction needs every set, so a read at any one set renews the lease.
While files are open, the mount keeps renewing, and it removes their pages once it is refused.

**Rejected.**

- Polling, and invalidating the caches at the eviction, as the finder proposed. A paused or partitioned mount would go on answering after the command.
- Renewing at the project's home. Its outage would block every cached read.

**Cost.** A mount in use sends one small request a second, and the kernel asks it for an inode's attributes every 1 to 2 s. If no set answers, cached calls wait.
A mapping stays readable until its mount hears of the eviction: no watchdog removes its pages. That stays open (`paused-snapshot-mount-keeps-mapping`).

**Tests.** The script, and `evicted-snapshot-mount-keeps-open-files` for descriptors, mappings and an outage of the root's set.
