# Partial failures stopped work that did not need the failed part

Models that tested release 69df01d7 independently found the first four with scripts, and the fifth by reading.
In each case a binary view of health (answers or does not) hid a part that answered but did not work.

| Fault | Without the rule | With it | Tests |
|---|---|---|---|
| One link between two leaders | A create timed out after 240 s | The first create takes under 1 s, and a later append under 0.2 s | `link-between-leaders`, `link-between-leaders-blocks-creates` |
| A set answers and cannot commit | A create took 226 s | Under 1 s | `commit-stall`, `slow-commits`, `commit-stall-blocks-other-sets` |
| A member's disk hangs | Never replaced | Replaced after `replacement_delay` | `member-without-progress`, `hung-member-is-never-replaced` |
| A set without slots is down | `stat` of a wide directory timed out | No delay | `share-of-set-without-slots`, `set-without-slots-blocks-stat` |
| A member always lags by 1.5 s | No drain within 120 s | The drain ends | `lagging-destination-member`, `widening-with-lagging-member` |

The times are the simulator's. Each scenario failed in 10 of 10 seeds with its rule taken out. The options called rejected were only reasoned about.

## A failed link: relay

A leader that cannot reach another sends its requests through a third server, which keeps no state. The protocol already tolerates lost, late and repeated messages.

- **Rejected: a handover.** With 146 sets, a new leader can meet another failed link, and two leaders can both hand over. It also stalls clients that had no problem.
- **Rejected: only followers relay.** A leader that is cut off from all of another set would still fail.
- **Failed: searching for relays only during the search for a leader.** Callers stop asking once a set is unreachable, which ended the search: 18 of 100 seeds timed out. Polling now continues it.
- **Failed: random candidates.** One seed in 100 needed 15 s. Servers are now tried in turn.
- The search starts only when a set is unreachable, so that an ordinary failover opens no further connections.
- **Limits.** Clients and the controller use no relay. A link that carries probes and drops large packets is not found. A relayed transfer is admitted only
  at its destination. The destination sees the relay's credential, so a revocation is complete only once every server has it.

## A stalled log: the leader says so

Every reply carries the leader's commit state. Work that can go elsewhere or wait treats a stalled set like an unreachable one. Reads do not.

- **Rejected: the leader steps down.** Its reads are right, and no other member could commit either.
- **Failed: a fixed threshold of 300 ms.** A set whose syncs all take 1 s then never got a directory (10 of 10 seeds). The threshold follows the recent latency.
- **Failed: probing again only after a reply that shows a delay.** A probe for an older request could just precede the stall, and the client then waited for its attempt timeout
  of 3 s: 4 of 20 seeds. The first guess, a late probe from an earlier search, was wrong. A caller that polls for a stall now probes the leader itself.
- A creation that has no alternative waits for a stalled set. Otherwise a short stall beside a full set would give `ENOSPC`.

## A hung member: progress, not heartbeats

A member is lost if it lacks committed entries, and its log, its rebuild and its boot count have not advanced for `replacement_delay`.
That also covers a hung spare and a failed link to the leader. A set that commits nothing keeps its members, since it could not add one.
**Limits.** The time restarts with each leader. A hung disk in a set without changes is not seen.

## Share holders

A set keeps its last change of a wide directory when its slots move, so `stat` asked every set. But the move of a set's last slot is recorded only after it has passed
those changes on. If all owners confirm a layout without redirects, they are therefore the only holders: `VolumeLayout::list_share_holders`.

- **Rejected: a flag for sets that were never a destination.** A new set usually fails during its first copy.
- **Rejected: the current and the recorded owner of each slot.** A stale layout can miss the middle set of two consecutive moves.
- **Rejected: moving the times with the last handoff.** The slots would have no owner for a time that grows with the number of wide directories.
- **Limits.** `stat` waits for a failed set without slots while any handoff is unrecorded. For 3 minutes after its failover or a move, a home also polls such a set
  for the approximate times, and waits 1.5 s for it once.

## A lagging member: a fixed target

The destination waited 1 s for all voters to reach its commit index. Each repeated batch logged an entry, so the target moved away. The check before a widening removes its
narrow entries did the same on a busy set. The leader now keeps the index of a check's first attempt. A longer wait would only have moved the limit.
