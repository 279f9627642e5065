# A draining set was unavailable although two of its three servers ran

**Found by** a model that tested the core independently.

**How it showed.** In `operator/removed-voter-leaves-set-unavailable` reads gave `ETIMEDOUT`, and no command restored the set.

**Cause.** A regression of the first fix in bug-degraded-destination-never-drains.md: the store removed a dead voter from a draining set without replacing it.
When a second member failed, the removed one could not vote, although it had returned with its disk.

**Fix.** That rule is deleted, and `drain-set` refuses a set whose incoming move waits for a dead voter.

Finishing the move without that voter was rejected by reasoning: the source would delete its copy, and a revival from that voter would lose the files.

**Cost.** Such a drain needs the member or a spare.

**Test.** That script. It requests the drain before the failure, so that the refusal cannot hide the removal.
