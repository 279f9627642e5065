# Failover, handover and the placement of leaders

Unless stated otherwise, figures are from an otherwise idle 32-core machine with 12 servers on one disk. The commits before
and after (7a0cc0a and 4cde35c) ran alternately, three times each. A latency is the longest whole publish around the event.

## A killed leader

Followers waited 300 to 400 ms, although a killed process closes its connections at once. The first Raft journal dismissed
that signal, since they "must wait out the lease anyway". The mistake was that one number served two purposes: how long a
leader may be late before it is replaced, which must be generous, and how long its lease lasts, which need only span two
heartbeats.

| Option | Verdict |
|---|---|
| Take a closed or refused connection as the end of the lease | Unsafe: a firewall can send the same resets while the leader serves reads |
| Elect at once, and delay only writes | Not built. The new leader could show an entry that the old one still hides from its readers, so reads must wait too |
| A shorter election timeout | Not built: that is what causes election storms |
| A 50 ms lease with heartbeats every 25 ms | Not built. Heartbeats every 100 ms already cost 9 to 10 ms of CPU a second for a group |
| **A lease of one interval and 30 ms; a closed connection skips the rest of the timeout** | No more messages, and overload closes no connection |

| `scripts/scale.sh failover` | Before | After |
|---|---|---|
| SIGKILL at 4,000 publishes a second | 446, 395, 447 ms | 168, 133, 125 ms |
| SIGKILL at peak load (`rate=0`) | 411, 467, 398 ms | 175, 177, 140 ms |
| Simulator, 200 seeds, median and worst | 368 and 403 ms, as for a silent leader | 120 and 173 ms; idle group 257 and 402 ms |

With `workload=mixed rate=2000` on a busy machine, the longest operation fell from 427, 443 and 454 ms (7986a26) to 151, 109
and 142 ms (49ca460); other changes lie between these two. 1,000 servers on that machine (tmpfs) had 3 elections in 10 s of
peak load, in one run.

The price: when a heartbeat round is over 30 ms late, reads wait for it. The same commit has followers hold a client's
probe until they lead, where clients had polled with a backoff of up to 60 ms. That was not measured by itself.

The simulator's `killed-leader` scenario later failed in 16 of 400 seeds, at 292 to 367 ms. With its tiny log limits the
remaining follower needed a rebuild, which took 6 ms; but the order waited for one heartbeat tick and the report of its end for
another. Both now start a heartbeat round at once. One seed of 1,000 then took 11 s: the rebuild's
source was the killed leader, and was given 10 s to return. A source that the leader no longer lists now gets only as long as the
transfer has already taken.

## A planned stop

The first attempt was to hold proposals during the transfer, and to hold probes. It did not change the longest publish:
25 to 47 ms before and 26 to 48 ms after, six stops each. Log timestamps on a busy machine showed why. Of 7 to 11 ms from
stepping down to serving (tmpfs), 3 to 5 passed before the vote request arrived and 2 to 6 before the first commit: two
TLS handshakes in series, because followers never talk to each other.

Keeping those connections open would add up to eight to every group. Instead the leader announces the handover and serves for
20 ms more. The time without a leader fell to 1 to 4 ms, and the longest publish was 24 ms in all three runs, as in
seconds without a stop. On the real disk of the busy machine (49ca460, load average 40) it was 39, 34 and 31 ms, and 18, 28 and
41 ms in control runs without a stop.

## Placement

Hashing gives every set the same load, so the slowest leader bounds a closed loop. The difficulty is to compare a leader
with followers that do a third of its work.

| Measure | Verdict |
|---|---|
| Busy time alone | Every follower looks better, so equal machines would pass the leadership around |
| Time per applied entry | Not built: the roles apply in different batches, with different caches |
| Try each member and compare throughput | Not built: it moves leaders on equal machines, and a change of workload looks like a change of speed |
| **A 12 µs computation, times busy time over CPU time** | Independent of the role, and sees both a slow core and a denied one |

A follower that sleeps often is rarely preempted, so it can look better than it would be as leader. Hence a former leader
reports its figure as leader for five minutes.

The first rule, 15% for two windows, moved a leader between equal cores in its first run: the computation takes 8.6 to
13.1 µs on this machine, depending on the sibling hyperthread. Small gains must now last up to six windows.

| `scripts/scale.sh slow-leader duration=7`: one of four leaders has a third of a core | Before | After |
|---|---|---|
| Publishes a second at the end | 10,500, 8,400, 10,800 | 18,900, 18,200, 19,700 |
| Handovers | 0 | 1 in each run |

Not built: spreading leaders evenly over hosts by count. A host with too many leaders sheds them only once they compete
for cores.

## A dead writer's lease

The 12 s wait still starts again at a failover. A new leader cannot know that the old one accepted no renewal, because
renewals are not logged. It would need a logged record of the silence so far, and a commit before each renewal that follows
such a record. That is not built.
