# Two slow clients delayed the recall of a stopped writer

**Found by** a model that tested [the fix for leases in an overload](bug-overload-expires-leases.md) independently. It is a regression of that fix, and was not released.

**Symptom.** Two sessions saturated their own slow link while the servers were idle. The read of an unrelated stopped writer's file took up to 122 s instead of 12 s.

**Cause.** `OverloadDetector` took the two sessions' own backlog for the leader's queue, and its peak delay excused the silence of every holder.

**Fix.** A shared queue was empty when the last timely request passed it, so its delay is at most the time since then. `get_max_live_silence` uses that bound.
It changes nothing while all requests pass one queue. A waiting reader repeats its request about every 2.5 s, so the read takes 13 to 16 s.

**Costs.** If a queue delays a live holder but not another active client of that set, the holder can lose its lease after about 12 s, as one that is cut off does.

**Limits.** Two slow sessions still make a quiet set count as overloaded. That keeps the space of unlinked files, and [can lengthen](bug-undetected-queue-frees-open-files.md#a-dead-clients-locks) a dead client's locks.
A page lease keeps the longest limit since its last renewal, including that of a time without timely requests before the reader arrived.

**Tests.** `stress/slow-clients-delay-recall` and its variant `.mapping`.
