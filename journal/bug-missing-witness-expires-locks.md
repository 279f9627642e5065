# A set without a witness expired the locks of live clients

Covers `missing-witness-expires-locks`. The model that fixed [the same mistake in a confirmed set](bug-wait-for-loss-check-expires-holders.md) found it.
After an outage of one member and the store for 70 s, another client got a lock that a live client held. By reading, open unlinked files and the watches of running programs ended too.

**Cause.** A leader without a witness lease refuses its clients before it sees their renewals, and its timers kept running.

**Fix.** After about 1 s without a witness, a leader proposes nothing for its slots and serves no client again. It resigns when it has a witness or a recovery's fence, so all grace periods start anew.

| Rejected, by reasoning | Why |
|---|---|
| A new `SetLeader` in the same term, as after a check | This leader has served clients, and its successor would not know the proposals in flight |
| Resume at the fence of a recovery | The waiting expiries would then apply, and destroy evidence of a loss |

**Cost.** The end of such an outage takes one more election.

**Test.** `missing-witness-expires-locks`, which checks the lock.
