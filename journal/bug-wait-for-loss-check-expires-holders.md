# The wait for a check for losses counted against live clients

Covers `delayed-check-frees-unlinked-files`, `delayed-check-unprotects-programs` with its variant `.undelayed`, and `waiting-source-expires-locks`.
A model that tested [confirmations without a recovery](bug-lossless-confirmation-starts-recovery.md) independently found them. All were regressions of that change.
Open unlinked files gave `ESTALE`, running programs were overwritten, and a lock had two holders.

**Cause.** A confirmed set has a leader, but refuses its clients until its check ends. The leader's grace periods began with its election, so uses and watches had expired
when it served again. Earlier, the recovery evicted their holders anyway. The destination of an unrecorded move also took any answer or batch of such a source
for proof that it redirects clients.

**Fix.** To clients and other sets, the wait now equals an outage that ends with a failover.

1. A leader that starts with an unchecked election is suspended. It proposes no command for a slot and no maintenance, except the steps of a move. So it logs no expiry, and it passes no uses to a successor.
2. When the check ends, a new `SetLeader` replaces it in the same term, with new grace periods. If a recovery ends the wait, the suspended leader resumes.
3. Only the probe of a source counts as a contact, and only if that source waits for no check or recovery.

This also keeps the write leases, which a wait of over 5 minutes revoked by reading.

| Attempt | Result |
|---|---|
| An exception in each timer | Locks and the collection of orphans had one. The log of uses, the watches and the write leases were overlooked. Both exceptions are deleted |
| Only a new leader at the end, by reasoning | The first one would already have logged the release of watches and locks |
| Redirect before the fence, by reasoning | The slot map of a set that may have lost entries is no authority |

**Costs.** The end of a check has the delays of a failover. While the source of an unrecorded move waits, dead clients keep their locks in the moved slots.

**Same mistake.** A leader [without a witness lease](bug-missing-witness-expires-locks.md) also refuses its clients.

**Tests.** The four fault tests, and the scenario `lock-during-delayed-check`.
In 1 of 2 runs, `waiting-source-expires-locks` waited for minutes: its competing client had missed the move too, and sent its lock to the waiting source. It now tries that lock once before the outage.
