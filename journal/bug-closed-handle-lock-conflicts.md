# The lock of a closed handle refused a caller that does not block

Found by models that tested programs, load and clients independently: `closed-flock-conflicts-after-failover`,
`locks-outlive-exit-with-many-files` and `closed-flock-conflicts-on-own-mount`.

**Cause.** The kernel sends RELEASE after the last `close` has returned, and later still during read-ahead. Each FLUSH announced a possible release.
That lasted 250 ms, existed only in one leader's memory, and did not cover the holder's own mount.

**Fix.** Announcements are gone. Before a conflict with a mount's lock is reported, the leader polls that mount (`LockHolderPoller`). The mount reads the
kernel's queue, waits for the read-ahead and writeback of closed handles (`ReleaseBarrier`), commits their releases, and acknowledges. A conflict within
a mount uses the same barrier. The poll belongs to a query, not to the acquisition: a session changes a file's locks one request at a time, so two
acquiring sessions could otherwise each wait for the other's release.

**Cost.** A refused attempt takes one more round trip to the leader, and one from there to a mount that holds the lock. After a failover or a move it waits
for that mount's next renewal. The first attempts against a silent mount wait 5 s, and then report the conflict. `close` sends one request less.

**Tests.** The scripts, and the scenario `lock-of-closed-handle`.
