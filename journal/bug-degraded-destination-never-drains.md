# The drain of a degraded destination never started

**Found by** a model that tested moves independently.

**How it showed.** In `operator/drain-of-degraded-destination-stalls` `drain-set` was accepted and moved nothing. The status estimated 232.8 GiB to move for 11.5 MiB of files.

**Cause.** The drain waited for the move to the set, and that for a dead voter which no spare could replace. The estimate divided by the set's recorded slots, which were none.

**Fix.** `drain-set` refuses such a set, and names the server to restart or replace. The estimate is at most the set's size.

**Failed attempt.** The store removed the dead voter; see bug-removed-voter-leaves-set-unavailable.md.

**Cost.** The set cannot be drained without that member or a spare. If the member fails after `drain-set`, the drain waits, and the status says why.

**Test.** That script.
