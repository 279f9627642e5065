# Why an overloaded set stays overloaded

**Problem.** [The run on 12,000 mounts](full-size-run.md#overload-sustains-itself) collapsed, and its causes were inferred from the source. The simulator now reproduces such a collapse with 160 clients.
Four remedies are in the product. They raise the load at which a simulated set collapses, and do not remove the collapse.

## Method

8 sets, which are also the proxies, and 160 clients. Each client watches one open file on each set. In an open loop of 1.85 operations a second, it reads 6 of 48 shared directories and then one of its files at the owner.
Nothing is changed during a measurement. Faults delay requests, replies and pushes, but not replication. The scenarios print their counts.

| Scenario | Faults |
|---|---|
| `renewals-at-slow-leader` | One leader's round trip takes 150 ms, and then 400 ms. Each phase lasts 10 s |
| `reactions-to-new-leader` | A leader hands over. Its successor is cut off |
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

## First versions of the remedies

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

## The kept versions

The first remedy 1 delayed a read by 10 s if its proxy could not reach the owner. The first remedy 3 let watches expire in that case, and if the proxy failed during a repetition.
A report from the proxy cannot repair the first: to a proxy, an overloaded owner and a failed link look the same. Only the client can compare the two routes.

| Remedy | Rule |
|---|---|
| 1 | After 0.25 s the client pings the owner, with one ping in flight for all its reads. It reads at the owner two round trips after the answer, when a connected proxy would have replied |
| 3 | The proxy marks a renewal `is_late` while its relay request is in flight. Only such a renewal is repeated, with `is_repetition` and with its releases, in a round for that set alone. 0.5 s after the heartbeat the client also renews directly, and takes the first answer. A proxy that finds the set unreachable says so at once |

Remedies 2 and 4 are unchanged. With 160 clients, collapses of seeds 1 to 5 unless stated, and requests for each client in 10 s at seed 1:

| Remedies | Collapsed at capacity 3 | Requests at 150 ms: the set; the volume | The scenario that fails without it, with 16 clients |
|---|--:|--:|---|
| None | 3 | 21.1; 74 | |
| 1 | 1 | | `reads-at-slow-set`: 8 to 9 reads at the owner instead of under 1 |
| 2 | 2 | 18.5; 68 | `lost-renewal-repetitions`: 1.0 announcements at the leader instead of 0.1 to 0.2 |
| 3 | 3 | 7.8; 70 | `renewals-at-slow-leader`: 10 direct renewals instead of 0.1 to 0.2 |
| 4 | 3 | | `reactions-to-new-leader`: 4 to 5 acknowledgements instead of 0 |
| All four | 0 of 9 | 7.8; 67 | |

The steady values are 6.9 and 55. At capacity 2, 4 of 5 runs still collapse, against 4 of 9 with the first versions, which never fell back.
In `proxy-without-owner` the slowest operation takes 253 ms, and no watch expires. Without the direct renewal after 0.5 s, 41 to 50 watches expire in `lost-renewal-repetitions`.

**Costs.** At 400 ms the direct renewals return, so the set gets 17 requests instead of 23, and the volume 120 instead of about 76.
40 of those are probes of healthy proxies, because a repetition that is held for over 0.2 s looks like a silent leader. Exempting it from that check is not built.
A read from an owner that answers nobody fails up to 10 s later, or by a sixteenth of the request timeout if that is less.

## On real servers

The builds before and after the remedies ran on 9 servers in network namespaces, at load averages of up to 290. Five mounts polled shared names, directory owners and open files on each set.
A sixth changed them, and contended for locks that one of the five held. Each read was compared with the last change acknowledged before it.
In 28 faults on each build, there was no stale read, error, lost lock or crash. The longest reads, in seconds:

| Fault | Runs | Before | After |
|---|--:|--:|--:|
| A leader is killed, stopped, paused or cut off from the other sets | 14 | 0.6 | 0.6 |
| A set is paused for 0.35 s of every 0.4 s | 1 | 0.4 | 0.8 |
| A set is cut off from the other sets for 7 s | 3 | 1.5 | 1.5 |
| A leader's round trip takes 400 ms: reads of its set; of other sets | 2 | 2.1; 0.9 | 2.1; 1.5 |
| Another leader is paused or killed meanwhile | 2 | 0.5 | 0.3 |
| Growth, and a drain | 2 | Under 0.3 | 0.3 |
| A set is down, paused or cut off from the readers for 7 s: reads of other sets | 4 | 0.3 | 0.5 |

So few runs show no difference. Expired watches were not counted. No read of an open file took over 1.0 s, but when a whole set was unavailable its readers were blocked in other calls.

With `request_timeout` at 16 s and a dead owner, a `stat` of a shared directory failed after 33.3 to 33.5 s, against 32.3 to 32.5 s before, where one of six took 16.3 s.
The added sixteenth is as predicted. Why the call takes two timeouts in both builds was not traced.

## Growth and a machine's return

The simulator did not establish the cause of the stalls of 8.2 s. [A later run](full-size-run.md#the-stalls) sampled it. One seed with 160 clients, in which 8 sets grow to 9, gave these counts. The simulator has no cost for a handshake, and this load changes nothing.

| Event | Count |
|---|---|
| Growth, in 20 s | 134 requests for each client, against 113 afterwards. 4.8 are acknowledgements of recalls. The slowest operation takes 12 ms |
| Connections to the new set | 130 clients connect to each of its three servers, 110 to 128 of them within one second |
| What opens them | Probes 48%, the ping that a handoff asks of each watcher 31%, announcements 17%, reads and heartbeats 3% |
| A leader returns after 5 s | It stays a follower for the next 20 s. 20 clients connect to it, at most 5 in a second |

So requests rise by a fifth, but connections arrive in one burst, and at the followers too. One server needs [3.2 to 3.4 s for 12,000 connections](component-figures.md) with tickets, and 6.7 to 8.4 s with certificates.
The real run had five new servers behind each tunnel, and median stalls of 5.0 to 5.8 s. That fits, but is no proof: its mounts held 4 files on 133 sets, so far fewer of them were asked to contact one new set.
A real run should record each new server's accepted connections for each second. Connecting to a new set at a random time before its first handoff would spread them.

From the source, and not counted:

- Each acquisition of slots makes all of the destination's shared keys inherited again. For 13 s, the first change of each then calls every set.
- The balancer plans all handovers to a returned machine at once, every 15 s. The simulated servers have a host each, so it proposed none.

A prototype left the recalls of moved keys to the next renewal. It removed the 4.8 acknowledgements, which are 4% of the requests, and was not kept: that explains no stall,
and a slot that returns would need its deferred recalls sent to proxies.

## What failed, and wrong guesses

- Polling only the followers during the first second of a leader's silence removed all probes at 400 ms and in a failover. But 2 of 3 runs still collapsed at capacity 3, and with only the leader capped, the slowest operation took 2.3 to 2.6 s instead of 1.5 to 1.6.
- Reads at the owner were last in the earlier list of causes, and fixed delays seemed to refute them. They appear only in a queue that outlasts the proxies' leases.
- A cap on the leader alone gave no collapse. The leader found itself unreachable, and handed over to a member without a cap.
- The first version of remedy 1 waited for at most 2 s, and only while the proxy's last answer was under 0.5 s old. It gained nothing: a client stops probing a leader that has answered a probe.
- The first version of remedy 4 failed `full-proxy-cache` at seed 5, which expects the prompt recall of an evicted key.

## What remains

- Probes and `renew_handles` still grow with the clients, as do the 4 probes and the new watch request of each client after a handover. Probing through the proxy is not built.
- Every client here has a file on every set, and a proxy has 20 clients instead of 90. The capacities do not predict those of real machines.

## Commits of the rejected designs

| Content | Subject |
|---|---|
| The first remedy 1 | Wait for a proxy that answers instead of reading at the owner |
| The first remedy 3 | Repeat an unanswered renewal through the proxy |
| Polling the followers | Defer a client's probe of a silent leader while its followers are polled |
| The growth counts and their prototype | Count the connections of a growth, and defer the recalls of moved keys |
