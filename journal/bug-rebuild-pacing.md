# The pacing of writes during a rebuild blocked reads, failed writes, and ended too early

A model that tested [the pacing](bug-endless-passes.md) independently wrote `storage/rebuild-pacing-blocks-reads` and `storage/paced-rebuild-starts-again`.

## Paced writes blocked reads

During a rebuild, a burst of a client with `request_timeout=10s` blocked other clients' reads for 11 s and their creates for 9 s. No release had this bug.

**Cause.** A proposal that is past its deadline delays every read of its set. A paced bulk proposal was failed only at the front of its queue, and only after it had spent credit.

**Fix.** An expired proposal spends no credit, and each tick fails those of both queues. While the pacer refuses, a proposal fails as soon as its deadline is
within two heartbeat intervals. In the script, the longest read or create now takes 0.1 s.

**Rejected.** Failing them only after the deadline: with many writers, some proposal would be overdue for most of each tick.

**Test.** `storage/rebuild-pacing-blocks-reads`.

## Paced writes timed out

27 of that burst's 56 writes still gave `ETIMEDOUT`. Release 0.4.0 took at most 0.4 s for each, and needed only one copy, since the burst is under an eighth of the capacity.

**Fix.** Once a waiting proposal has used half of the time until its deadline, the queue may borrow: 3/4 of what the rest of the copy will grant, and most of the margin between the budget and the retained log.
The debt takes at most 3/4 of each later grant.

**Rejected.** Granting the first eighth of the capacity at once, or a debt without those fractions. In a nearly full set that is the whole budget, so steady writers would then get nothing until the copy ends.

**What remains.** Writes that exceed the whole budget still time out. The alternative is a rebuild that never ends.

**Test.** `storage/rebuild-pacing-blocks-reads.writes`.

## A rebuild started again (K123)

With overwrites of 12 MiB/s and a spare's link of 4 MiB/s, each finished copy was followed by another, and the set kept two replicas. Release 0.4.0 did so too.

**Cause.** `Replicator::handle_accepted` cleared `is_recovering_` once the log had been sent, with up to 16 MiB unacknowledged. That ended the pacing and the longer retention together.
The queued writes were appended at once, and the member lagged by more than an eighth of the capacity before it was a voter.

**Fix.** Both last until the member is a voter, has caught up, and no proposal was refused since it last did. At each tick at which it has caught up, the credit is set to a quarter of the budget, at most 1 GiB.
A fast member thus delays nothing. A slow one falls behind by that much, and catches up again because only half of what it acknowledges is granted.

**Rejected.** Only keeping the flag: a member that has caught up acknowledges only what was granted, so the writes would stall.
Granting all that it acknowledges keeps its lag constant, but each step of a promotion needs a tick at which it has caught up.

**Cost.** A rebuilt member that is slower than the writes limits them to about its own rate, until they subside or the leader changes. Before, it was copied again and again, with slower writes.

**Test.** `storage/paced-rebuild-starts-again`.
