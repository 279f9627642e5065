# Waiting for a dead client across failovers

## Problem

A leader counted a client's silence from its own election. With a paused mount and a failover every 8 s, a write waited
60 s and a lock 66 s: until the failovers ended. Acquiring any slot restarted the wait for every lock of the set too.

| Option | Result |
|---|---|
| Compare the logical clock with the last renewal | A wall clock would decide safety, and every lock would expire during an outage of its set. Rejected |
| Followers note when they applied a renewal | Lost in a restart and in a migration, and the renewals of write leases are not logged. Rejected |
| A logged counter of the time in service | An entry each second on every set with a lock, and counters of different sets do not compare. Rejected |
| Log the silence in the overdue record (chosen) | Nothing is logged about a live holder, and the value moves with its slot |

A logged silence also tells the next leader that a write lease was recalled, so it extends the lease no further. The sum is
then a lower bound of the real time since the last extension.

## Result

The same experiment on three servers: the write returned after 12 s and the lock after 14 s, with one failover in between.
Each failover loses the time since the last logged value, up to 1.5 s for a writer and 4 s for a lock.

Read leases still restart their wait, which is under 3 s.
