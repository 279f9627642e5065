# A queue that the leader did not detect freed open files

**Found by** the tests of [the first fix for an overload](bug-overload-expires-leases.md). `stress/overload-frees-large-open-files.small` lost all 40 open unlinked files in about 1 of 10 runs,
and live clients of `stress/overload-frees-open-files` lost their locks in about 1 of 8.

**Cause.** Silence counted unless late requests showed an overload. The servers' debug logs show why there were none. Clients close their silent connections, and the server's next reply resets them,
so it never reads their queued requests. The handshakes of the new connections wait behind those bytes, and time out after 30 s. The leader receives nothing for 2 s, and hands over as `unreachable`.
That happened in all 8 runs that were counted. The successor receives no request until the burst ends, and the files were lost if over 34 s of it remained.
In the traced run that lost locks, the successor's own queue held the repeated burst, whose connections were reset in the same way.

**Fix.** Only a timely request proves that no queue exists. A term begins without that proof, and a late request revokes it. [The specification](specifications/architecture.md#overload) has the table.

- Without the proof, the grace period of unlinked files does not count. Nor does it while a handshake has stalled and no timely request arrives.
- Locks and leases have a promised end, so they also need a sign of a queue: a stalled handshake, or an overload at the last late request.
- Eight stalled handshakes show a queue even beside timely requests. Without this, one client that bypassed the queue cost about 30 of 40 others their locks.
- A timely write of bulk content is a proof too, so that a writer who waits for space provides one.
- A lock's logged silence excludes the present delay. Otherwise each handover would add the seconds before the timeout grows.
- The allowance for a client's clock rate was 1% of its idle time, which made a request after an idle hour timely behind a queue of 36 s. It is now at most 1 s. No test shows the last three.

**Limit.** A set without clients never gets the proof, so 34 s without any sign replace it. A queue that delays even the connects to a new leader for over 68 s still frees the files, as does one of 34 s that
other traffic forms at once. So does one beside a timely client, if fewer than eight handshakes reach the leader. Those clients are out of contact with the set, for which the promise is 20 s.

**Wrong guess.** `.datagrams` first relied on the holders to reconnect, and lost their files in 5 of 10 runs. In those, most holders opened no new connection to the leader for 45 s. The reason was not traced.
The test's minimum retransmission timeout of 100 s may be it. The variant now keeps starting new sessions. With only one round of them, 1 of 12 runs lost 4 files, probably 34 s after their handshakes had timed out.

**Rejected, by reasoning.** A wait without that limit, or with one of a minute, keeps a project at its quota when the waiting call goes to another set, as in the scenario `quota-wait-through-failovers`.

**Costs.** After a change of leader or a late request, a set that receives no further request frees unlinked files after 68 s instead of 34 s. A call waits that long at a quota. A write to another, full set
that needs their chunks gives `ENOSPC` after 40 s. While eight handshakes stall, for whatever reason, no such file is freed by its grace period, and a dead client's locks and leases last up to 2 minutes. A peer that keeps opening connections without a handshake keeps the unlinked files of a set until it has steady requests, and one saturated client does so on a quiet set.

That breaks the promised 34 s and 40 s, so `storage/quiet-leader-keeps-unlinked-file` is an expected failure. The documents first stated 70 s instead, and have the promises again.

**Tests.** `stress/undetected-queue-frees-open-files` forces the case by killing the leader. It and its variants `.connects` and `.datagrams` lost all 20 files before the fix.
The three earlier tests have no marker now, and `overload-frees-open-files` also checks the locks.

## A dead client's locks

Two sessions with a slow link [made a quiet set count as overloaded](bug-slow-clients-delay-recall.md), so a dead client's lock lasted up to 4 minutes. Unless eight sessions are late, a delay now counts at most as the time since the last timely request.
A client that waits for the lock sends such requests (`stress/slow-clients-keep-lock-of-dead-client`). The longer timeout also ends 34 s after the queue.
A late session's own locks [are exempt](bug-slow-clients-lose-locks.md).
Counting a delay as far as it kept its own session silent was tried first, and failed 1 of 8 runs, probably because TCP starved one of the two sessions for over 3 s.

Until the first of them, the leader cannot tell that link from its own queue, so the variant `.quiet` is an expected failure. An overload still keeps unlinked files beside timely requests, since the slow link may be their holders'.

## The handover stays open

`stress/burst-causes-handover` is an expected failure. If one request takes over 750 ms to pass the queue, the leader sees the same as behind a failed link, for which a handover is promised by then.
If one client bypasses the queue, its timely requests hide the queue from that rule. The leadership then circled, and a burst of 22 s had not ended after 150 s, in 3 of 5 runs before this fix and 5 of 5 with its first version.
Counting a stalled handshake as input would prevent the later handovers. It was rejected by reasoning: a link that fails during a handshake, or drops only large packets, would
[keep an unreachable leader](bug-queue-keeps-unreachable-leader.md) for 30 s.
