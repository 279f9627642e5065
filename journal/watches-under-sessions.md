# Watches and exclusive leases under the session

**A design. Only its model is built.** The commit "Let a proxy report the silence of a session", which is in the history but not in the product, adds `SessionTable::report_silence` and its tests. It continues [sessions](sessions.md), whose rules O1 to R1 it uses unchanged.

## The problem

Read leases have one renewal, but five others remain: watches, handles, page leases, append turns and locks. Each goes to every set where the client has such state.

- Relayed `renew_leases` is 16,000 to 39,000 requests a second at 12,000 mounts (computed), and 0.9 for each publish of slow mounts, beside 0.9 `heartbeat` (measured).
- A slow owner gets repetitions, direct renewals and then one request for each expired watch. `recovery-of-capped-set` still fails at 3 of 20 seeds.
- Each owner judges a client's silence alone, from a queue that may be its own. So a live client can lose locks, and a dead one costs its timeout once for each set.
- With a round trip of 3.2 s, `open` fails, because each watch expires before its grant arrives.

## Design

No owner gets a renewal from a client. It logs each holder with its proxy, and asks that proxy when it needs something.

| State | Is a | Usable |
|---|---|---|
| Logged watch, page permit | Lease with notifications | 2.4 s from the session's renewal, until the log invalidates it |
| Write lease, page lease, lock, append turn | Exclusive lease | The same. The holder keeps its data and its lease id beyond that |
| Handle | Logged watch of the file | As an exclusive lease, against the freeing of the file |

An unlogged watch stays as it is: it is the short lease of a file that is open for under 0.2 s.

| Rule | |
|---|---|
| W1 | A change commits, and then appends its attributes to each watcher's log through its proxy. It returns after the waits of O4 and P3. A repeated request does so again |
| W2 | The entry of the change records that its notification is unsent, and a later one clears that. A new leader or owner sends those that remain |
| W3 | A notification discards the grants in flight for its file, as an invalidation does |
| X1 | A proxy reports a session as silent only after the timeout, and first appends the invalidation of the lease. If the proxy is silent too, the owner waits for its coverage and then the timeout |
| X2 | The holder *binds* the lease to its proxy by a log entry at the owner. It does so again after any invalidation, reset or change of proxy. A revocation is refused if the binding or the slot's epoch has changed since its polls began |
| X3 | An owner revokes only after that report, from each proxy that any binding of this lease has named |

W2 replaces the first design's "a watcher rechecks its files when an owner has a new leader", which is a crowd at the worst time. Access times already use W1 to W3 without the wait for sessions:
`LeaseMark.unsent_access_time`, `LeaseManager::send_access_time` and `SessionTable::append_access_time`. Generalize those, instead of adding a second path.

X3 names several proxies because a late binding can commit after a newer one. A sequence number in the binding would refuse it, and leave one proxy. The model does not have that.

## The model

`scripts/session-model/check_model.py` checks that:

- A usable read lease or exclusive lease has the committed version.
- A usable watch has at least the version of the last change that has returned. Once the faults end it has the committed one, even if the writer has died.
- No exclusive lease is revoked within half the timeout of a use.

3,000 seeds pass, with 248,000 changes, 43,000 failovers, 74,000 moves and 1,684 revocations, under loss, partitions, pauses and clock error.
Each of the 32 parts of the rules fails when it is removed: 29 within 100 seeds, two within 200, and one within 900.
Owner failovers and moves end no lease and revoke none. A paused mount delays a change by at most 0.82 s, and a proxy's failover by 0.24 s.

The first version repeated each recall as a new log entry. Under a partition that filled the model's logs of 8 entries, and the resets fed themselves. The product repeats one at most once a second, into 32 KiB.

It omits page permits, unlogged watches, the holder's release, the kernel's delays, and the logged silence.

## Open questions

1. **The coverage must outlast a watch.** P1 needs 1.2 × 2.4 s, and more for the page removal of a large file, but a proxy renews 3 s before the end. Either the margin grows to 5 s, so that a set that is down delays changes for 7.2 s instead of 4.8 s,
   or an update lists the slots whose coverage suffices only for read leases. The second keeps the documented bound.
2. **A proxy's failover resets 36 to 90 mounts,** which then request every watch and bind every exclusive lease again within 2.4 s. With 20,000 open files that is the overload of [its own entry](bug-overload-sustains-itself.md).
   One request for each owner can return the versions of all of a session's records there, and `renew_leases` already has that reply. Keep it for this, and stop calling it periodically.
3. **A binding for each lease costs a log entry.** A record of the session's proxy for each set would cost one. But it must move with the slots, as evictions do.
4. **A mount with open files must renew while it is idle,** once a second. That replaces `heartbeat`, so the count does not rise.
5. **A proxy must remember a session's last renewal** for 20 s, and a new leader counts from its takeover. `SessionTable::Contact::time` is both. To bound the wait under repeated failovers, log the silence in the session's record.
6. **A renewal proves that the client lives, not that it can save its writes.** The revocation of a holder that cannot reach a set stays at the owner.

## Order of work

| Step | Deletes |
|---|---|
| 1. A proxy reports silence (X1), and the owner logs the proxy in `LeaseRecord`. Revoke write leases by X3 | The silence counting of `WriteLeaseRecaller` |
| 2. Locks and page leases | Their renewals, most of `LockExpirer`, `renew_page_lease` |
| 3. Notifications and recalls of permits through the log (W1 to W3), after question 1 | `heartbeat_relay`, `heartbeat_sender`, most of `file_watch_renewals` and `watch_table` |
| 4. Handles | `renew_handles`, `deferred_renewal` |
| 5. Pushes only from the proxy | `holder_connections` and the announcements to followers, but for the proxy's own set |

Step 1 continues with these changes:

1. An operation `report_silence {session_id, inode_id}` from an owner to a proxy. It confirms the leadership, calls `SessionTable::report_silence`, and returns the remaining time, after which the owner asks again.
2. `LeaseRecord.proxy_set_id`, from `LeaseRequest.session_proxy_set_id` of the create or write that obtains the lease. Mutations do not carry that field yet. The record's `write_sequence` can order bindings.
3. A client with a write lease renews its session every second, and binds the lease again in a recall hook.
4. `WriteLeaseRecaller` revokes after the report, or after the proxy's expiry in `CoverageLedger` and the timeout.

Each step needs a `SafetyRule` and a directed scenario for each of its rules, as `tests/simulation/session_scenarios.cc` has.
