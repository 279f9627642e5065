# A loss of stores was dated before the locks of its holder

Covers `locks3/old-page-lease-loses-sqlite-commit`, found by a model that tested locks and page leases independently.
A SQLite connection joined the lock of a killed mount, continued from an old WAL index, and overwrote a commit.

**Cause.** A loss has the `changed_at` of its lease. A sole holder sends no further page request, so that timestamp could precede the `locked_since` of its later locks.

**Fix.** The acquisition of a lock names the sender's page lease. The same log entry raises that lease's `changed_at` if it precedes `locked_since`.
The reply has the lease, so a failed writeback gets that timestamp too.

**Rejected.** The time of the fence would fail the first process that restarts after a crash, since its fault causes the fence.

**Cost.** Such an acquisition also writes the inode.

**Remaining.** A lock request that was sent before its session had a lease names none. That matters only if the lease's start and its last page request both overtake it.

**Tests.** `caches/old-page-lease-loses-sqlite-commit` and `.evicted`.
