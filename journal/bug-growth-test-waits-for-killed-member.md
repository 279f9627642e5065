# A test waited for a move to a set whose member it had killed

`operator/find-across-growth-and-failover` once failed under load, because its rebalance did not end in 120 s (K134).

**Cause.** The test kills the leader of every set, including the new one, and restarted them only after the rebalance. A move ends only while all members of its destination run.
It passed because the tiny moves usually ended before the kill. With the rebalance paused until then, it failed in the same way, with the new set degraded and without slots.

**Fix.** The test waits for the failovers, restarts the servers, and then waits for the rebalance. The product is unchanged.
