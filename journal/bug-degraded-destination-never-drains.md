# The drain of a degraded destination never started

**Found by** a model that tested moves independently.

**How it showed.** In `operator/drain-of-degraded-destination-stalls` `drain-set` was accepted and moved nothing. The status estimated 232.8 GiB to move for 11.5 MiB of files.

**Cause.** The drain waited for the move to the set, and that for a dead voter which no spare could replace. The estimate divided by the set's recorded slots, which were none.

**Fix.** When such a member of a draining set is due for replacement and there is no spare, the store removes it from the set. Every voter then has the slots. The estimate is at most the set's size.

**Cost.** The drain starts only after `replacement_delay`. The removed member is rebuilt if it returns.

**Test.** That script.
