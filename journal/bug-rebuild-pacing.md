# The pacing of writes during a rebuild blocked reads, and ends too early

A model that tested [the pacing](bug-endless-passes.md) independently wrote `storage/rebuild-pacing-blocks-reads` and `storage/paced-rebuild-starts-again`.

## Paced writes blocked reads (fixed)

During a rebuild, a burst of a client with `request_timeout=10s` blocked other clients' reads for 11 s and their creates for 9 s. No release had this bug.

**Cause.** A proposal that is past its deadline delays every read of its set. A paced bulk proposal was failed only at the front of its queue, and only after it had spent credit.

**Fix.** An expired proposal spends no credit, and each tick fails those of both queues. While the pacer refuses, a proposal fails as soon as its deadline is
within two heartbeat intervals. In the script, the longest read or create now takes 0.1 s.

**Rejected.** Failing them only after the deadline: with many writers, some proposal would be overdue for most of each tick.

**Test.** `storage/rebuild-pacing-blocks-reads`.

## Paced writes time out (open)

27 of that burst's 56 writes still give `ETIMEDOUT`. Release 0.4.0 took at most 0.4 s for each, and needed only one copy, since the burst is under an eighth of the capacity.
With a timeout of 5 min, the tester's writes succeeded after 37 s.

**Not tried.** Granting the first eighth of the capacity at once. In a nearly full set that is the whole budget, so steady writers would then get nothing until the copy ends.

**Test.** `storage/rebuild-pacing-blocks-reads.writes` is expected to fail.

## A rebuild still starts again (open)

With overwrites of 12 MiB/s and a spare's link of 4 MiB/s, each finished copy is followed by another, and the set keeps two replicas. Release 0.4.0 does so too.

**Cause.** `Replicator::handle_accepted` clears `is_recovering_` once the log has been sent, with up to 16 MiB unacknowledged. That ends the pacing and the longer retention together.
The queued writes are appended at once, and the member lags by more than an eighth of the capacity before it is a voter.

**Not tried.** Keeping both until the member is a voter and no paced proposal waits. That needs another rule for the credit: a member that has caught up
acknowledges only what was granted, and half of that is granted again, so the writes would stall. A voter with such a link would also fall behind again.

**Test.** `storage/paced-rebuild-starts-again` is expected to fail.
