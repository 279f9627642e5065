# A move to a full or failed set blocked the rebalance for ever

Found by models that tested the namespace and the administration commands independently: `namespace/full-destination-blocks-growth`,
`operator/growth-blocked-by-full-destination`. K27 is the same for a failed destination. New sets got no slots, and writes failed with `ENOSPC`.

**Cause.** A move was never cancelled, and neither of its sets could start another. Moves were planned without regard to the destination's space.

**Fix.** The controller orders a cancellation when a batch is refused for space, or batches have failed for `replacement_delay`. The source's log
decides between it and the handoff. The configuration lists the move until the destination has discarded its copy and refuses late batches.
Moves are shortened to fit. A set that is too full for its share first gives slots to an emptier destination. The status warns in each case. K27 is fixed.

**Cost.** A cancelled copy is made again. Disk format 4 gains a move phase, and one record for each source of a cancelled move.

**Open.** A move whose source was revived after its start is not cancelled for silence, because the destination may own the slots already.
A restore between a cancellation and its discard leaves the partial copy until those slots next move to that set.
A chosen slot that is larger than its destination's space is tried again with growing delays, instead of being exchanged for another.

**Tests.** Both scripts, the scenarios `growth-after-full-destination` and `move-to-failed-set`,
`CancellationKeepsTheSlotsAndDiscardsTheCopyDespiteRepeatedBatches`.
