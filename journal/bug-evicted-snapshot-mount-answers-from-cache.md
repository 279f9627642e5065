# An evicted mount of a snapshot answered from its caches

Found by a model that tested release 0.4.0 independently: `evicted-snapshot-mount-answers-from-cache` and its variant `recovery`. `stat`, `open` and `read` kept succeeding.

**Cause.** The mount gave the kernel names, attributes and pages for a day, and held no lease, since a snapshot never changes.

**Fix.** Attributes expire with a `SnapshotLease` of 2 s, which is below the time that an eviction waits. The kernel renews a directory's attributes before it uses a cached name,
and a file's before it reads a cached page, so names and pages stay cached without limit. An eviction needs every set, so a read at any one set renews the lease.
While files are open, the mount keeps renewing, and a watchdog removes their pages when the lease expires.

**Rejected.**

- Polling, and invalidating the caches at the eviction, as the finder proposed. A paused or partitioned mount would go on answering after the command.
- Renewing at the project's home. Its outage would block every cached read.

**Cost.** A mount in use sends one small request a second, and the kernel asks it for an inode's attributes every 1 to 2 s. If no set answers, cached calls wait.
So do loads from mappings, whose pages are read again after 2 s without an answer, and which raise `SIGBUS` once the mount has ended. Each mount has one more process.

**Mappings.** The first fix let the mount itself remove the pages once it was refused, so a paused, cut-off or killed mount kept them (`paused-snapshot-mount-keeps-mapping`).
The live mount's watchdog replaces that code. An expiry now loses pages, so a renewal leaves a silent set after 0.2 s instead of 0.5 s, and always for another set.
`snapshot-mount-pages-expire` and its variant `kill` cover a locked page, the resumption and a killed mount. Both failed without the watchdog.

**Tests.** The script, and `evicted-snapshot-mount-keeps-open-files` for descriptors, mappings and an outage of the root's set.
