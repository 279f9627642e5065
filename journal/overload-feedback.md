# Why an overloaded set stays overloaded

**Problem.** [The run on 12,000 mounts](full-size-run.md#overload-sustains-itself) collapsed, and its causes were inferred from the source. The simulator now reproduces such a collapse with 160 clients.
Four remedies help. **None is in the product:** they have run only in the simulator, so each commit is followed by its revert.

## Method

8 sets, which are also the proxies, and 160 clients. Each client watches one open file on each set. In an open loop of 1.85 operations a second, it reads 6 of 48 shared directories and then one of its files at the owner.
Nothing is changed during a measurement. Faults delay requests, replies and pushes, but not replication. The scenarios print counts, and check only that no operation fails.

| Scenario | Faults |
|---|---|
| `reactions-to-leader` | One leader's round trip takes 150 ms, and then 400 ms. It hands over. Its successor is cut off. Each phase lasts 10 s |
| `reactions-to-capped-set` | Each member of one set gets a packet queue. For 2 s it handles half of the leader's steady packet rate, and then a multiple of that rate, its *capacity*. A queued packet keeps its delay |

    SHOAL_OVERLOAD_CLIENTS=160 SHOAL_OVERLOAD_CAPACITY=3 build/bin/shoal_simulate --scenario reactions-to-capped-set --seeds 1..1

## The causes

Requests for each client in 10 s, as means of seeds 1 to 9. All rows but the last count the three members of the affected set. The collapse is that at capacity 2, from 28 to 38 s after the 2 s.

| Requests | Steady | 150 ms | 400 ms | Handover | Failover | Collapse |
|---|--:|--:|--:|--:|--:|--:|
| Direct `renew_leases` | 0 | 9.9 | 9.9 | 0 | 1.7 | 0.2 |
| Direct `renew_handles` | 0 | 2.9 | 2.8 | 0 | 0.2 | 3.5 |
| `ping` that announces a session | 0.3 | 3.0 | 3.0 | 0.3 | 2.9 | 0 |
| `ping` that probes | 0 | 0.4 | 3.5 | 4.0 | 4.1 | 19.3 |
| Shared reads at the owner | 0.04 | 0.01 | 0.02 | 0 | 0.01 | 44.9 |
| All, with those of the proxies | 6.1 | 20.9 | 23.0 | 19.6 | 19.5 | 78.0 |
| `release_read_lease`, at all proxies | 0 | 0 | 0 | 5.2 | 5.2 | 1.4 |

With 320 clients, one seed gave 20.2 and 22.5 for the two delays, so the extra load grows with the clients.

| Inferred cause | Finding |
|---|---|
| Direct renewals | Confirmed as the first reaction: a round trip of 150 ms triples the leader's requests. They do not sustain a collapse, since a client has only one in flight |
| Reads at the owner | Confirmed as what sustains it. They are absent while the proxies' leases last. Once those end, every shared read waits 0.25 s and then goes to the owner too |
| Probes | Confirmed, and second in a collapse. At 150 ms most pings are not probes: each direct renewal shortens the period of announcements from 2 minutes to 10 s |
| Acknowledgements of recalls | Confirmed after a change of leader: one for each key and client, although no key has changed. They go to the proxies, and only a small part to the slow set. Moves were not measured |

## Remedies

A run counts as collapsed if a queue holds over 1 s of packets at its end. Collapsed runs of seeds 1 to 9, and requests as above for seeds 1 to 3:

| Remedy | Collapsed at capacity 3 | Requests at 150 ms | Other effects |
|---|--:|--:|---|
| None | 8 | 20.7 | 9 collapse at capacity 2, and 3 at capacity 4 |
| 1. A read waits up to 10 s for a proxy that has just answered a probe or another request | 0 | 20.7 | One run ended with a queue of 0.6 s. At capacity 2, 3 of 3 collapse |
| 2. A failed relay does not shorten the period of announcements | 6 | 18.0 | Announcements fall from 3.0 to 0.3 |
| 3. An unanswered renewal is repeated through the proxy, which then waits up to 2.3 s for that set | 5 | 6.0 | Heartbeats double. Requests of the whole volume rise from 70 to 87, and at 400 ms from 76 to 105 |
| 4. A proxy whose session at an owner ends pushes no recall until the key changes. Renewals carry it | 6 | 20.7 | `release_read_lease` falls from 5.3 to 0 |
| All four | 0 | 6.0 | 4 collapse at capacity 2, and none at capacity 4 |

Nine seeds do not separate 5 or 6 collapses from 8. Remedy 4 was measured in its first version, which also deferred the recalls of evicted keys.
The final version, with the other three, gave the same results at capacity 3, and the same failover times at seeds 1 to 3.

With all four, the leader's requests at 150 ms are 5.6 for each of 160 clients and 4.7 for each of 320, against 5.9 and 5.5 when steady. At 400 ms the set still gets 3.1 probes from each client.
The slowest operation in a failover took 231 to 588 ms without the remedies (mean 399), and 268 to 589 ms with them (mean 448). Nine seeds neither show nor exclude a cost. No watch expired in either.

No term, and no condition for granting or extending a lease, changes. Remedies 1 and 3 choose another route for a request. Remedy 4 equals a delayed push: the recall stays pending, and a change waits for it.

## What failed, and wrong guesses

- Polling only the followers during the first second of a leader's silence removed all probes at 400 ms and in a failover. But 2 of 3 runs still collapsed at capacity 3, and with only the leader capped, the slowest operation took 2.3 to 2.6 s instead of 1.5 to 1.6.
- Reads at the owner were last in the earlier list of causes, and fixed delays seemed to refute them. They appear only in a queue that outlasts the proxies' leases.
- A cap on the leader alone gave no collapse. The leader found itself unreachable, and handed over to a member without a cap.
- The first version of remedy 1 waited for at most 2 s, and only while the proxy's last answer was under 0.5 s old. It gained nothing: a client stops probing a leader that has answered a probe.
- The first version of remedy 4 failed `full-proxy-cache` at seed 5, which expects the prompt recall of an evicted key.

## Tested, and what remains

With all four, these passed: every directed scenario at seeds 1 to 5, 300 random seeds, and the 25 tests that disable a rule of proxies, heartbeats or watches.
No unit, mount or fault test ran, nor the lint, and nothing ran on real servers.

- No remedy has a test that fails without it. The scenarios need limits on their counts.
- Remedy 1 can delay a read by 10 s instead of 0.25 s if its proxy answers but cannot reach the owner, even through a relay. Remedy 3 lets watches expire in that case, and if the proxy fails during a repetition. Neither was measured.
- Remedy 3 recognizes a repetition by its single renewal, which should become a field. A renewal with releases still goes directly, so a mount that publishes gains less than these readers.
  A repetition also waits for any other slow set of its round.
- Probes and `renew_handles` still grow with the clients, as do the 4 probes and the new watch request of each client after a handover. Probing through the proxy is not built.
- Every client here has a file on every set, and a proxy has 20 clients instead of 90. The capacities do not predict those of real machines.

## Commits

Revert the commit `Revert "SUBJECT"` of each, in this order. Remedy 3 conflicts without remedy 2. The others apply alone.

| Content | Subject |
|---|---|
| The scenarios | Count the clients' reactions to one slow leader in the simulator |
| Remedy 1 | Wait for a proxy that answers instead of reading at the owner |
| Remedy 2 | Announce a session every two minutes also after a failed relay |
| Remedy 3 | Repeat an unanswered renewal through the proxy |
| Remedy 4 | Push the recall of a proxy's ended lease only before a change |
| Rejected | Defer a client's probe of a silent leader while its followers are polled |
