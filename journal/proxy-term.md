# The wait for a proxy set that is down

**Problem.** A change of a shared record waited 12 to 72 s for a failed set that held it as a proxy. The target is 1 s.

An owner cannot tell a failed set from one that only its own clients reach. Those clients' leases last up to 1.25 s, or 1.5 s with the clock error,
so no option below reaches the target. All figures are arithmetic, and only the last option was built.

| Option | Wait | Cost |
|---|---|---|
| A proxy needs a short lease from the configuration store | About 2.7 s | Without the store, all clients ask the owners |
| It needs one from a neighbouring set, which an owner asks to end it | About 2.7 s, or the whole term if that set is down too | A second protocol. A failover of one set empties another's cache |
| A term of 4 s at every size | 4.8 s | 133 or 333 renewals a second at each leader, also while idle |
| **A term that limits each leader to 32 renewals a second** | See below | The margin for an owner's failover falls from 2.5 to 1.5 s. After a longer one, proxies fetch that owner's records again |

| Sets | Wait before, s | Wait now, s | Renewals a second at a leader, before | Now |
|--:|--:|--:|--:|--:|
| 4 | 12 | 4.8 | 0.7 | 4 |
| 32 | 38.4 | 4.8 | 1.1 | 32 |
| 133 | 72 | 13.2 | 2.4 | 17 |
| 333 | 72 | 22.8 | 5.9 | 21 |

A change of the term ends all leases of proxies. That now happens when the number of sets passes a power of 2 from 32 on, and happened for each set from 11 to 60.

## Changed tests

`failover-restarts-wait-for-failed-proxy` and `ProxyTestBed` require 4.8 s instead of 12 s. Their faults come earlier, so that they still fall within the wait.
With the old timing, `deposed-owner` and `owner-failovers-during-recall` passed without their rules, because the lease had already ended.
