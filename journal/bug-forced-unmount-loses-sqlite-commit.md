# A forced unmount ended a page lease as clean

Covers `locks3/forced-unmount-loses-sqlite-commit`, found by a model that tested locks and page leases independently.
After `umount -f`, a SQLite connection on another host continued from an old WAL index, and overwrote two commits.

**Cause.** Only a failed WRITE counted as a loss. An aborted connection sends none, so the lease ended as clean. After a fence, that end even withdrew the recorded loss.

**Fix.** A writable lease is clean only on proof: the RELEASE of every `O_RDWR` handle, or a removal of the pages after which the connection is still alive.
Otherwise the mount reports a loss before it releases a page. The same rule applies when the saving step of a `SIGTERM` times out.

**Cost.** Survivors get `SIGBUS` also if no page was modified. The kernel can drop the RELEASE of a lazily unmounted mount's last file, which then counts as a loss too.

**Tests.** `caches/forced-unmount-loses-sqlite-commit` and `.fenced`. `caches/clean-unmount-reports-lost-stores` checks that an orderly end reports nothing.
No test forces the timeout of a `SIGTERM`, or a recall between the abort and its detection.
