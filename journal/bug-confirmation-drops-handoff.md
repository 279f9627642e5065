# A confirmation that dropped an unrecorded handoff stopped the volume for good

Covers K12. A model found it with the scenario that the row had asked for: both confirmed disks of a source predate a handoff that the store has not recorded.
It failed on 3 of 3 seeds, and the volume stayed fenced.

**Cause.** The source and the destination both owned the slots, and the recovery waits for one owner. The source would have learned of the handoff from the reply
to its next batch, but the fence stops all batches. A revived source asks its destination first, and a confirmed one did not.

**Fix.** From an uncertain election to the end of its recovery, a source that is copying asks its destination, and repeats a handoff that this has received.
If it has dropped the start of the move too, the store's order starts that again.

**Tests.** `confirmation-drops-outgoing-handoff`. The other scenarios `confirmation-drops-*` drop an incoming handoff, a finished incoming move, either half of a rename,
and a striped write. They found nothing.
