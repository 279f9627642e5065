# A scrub or a rebuild never ended under steady writes

A model that tested the storage independently wrote `storage/busy-directory-stops-scrub` and `storage/rebuild-never-ends-under-overwrites` (K123).

## The scrub

**Cause.** Each batch took a new snapshot and continued at the last key. A slot's new blobs have rising ids, so they were always ahead of it.

**Fix.** When a batch first ends within a table and slot, the pass finds their last key, and skips later ones.

**Rejected.** Skipping the blobs behind the log's end at the start of the pass fails for inline blobs, and for those that the cleaner has moved to packs.
One snapshot for the whole pass would keep the index's garbage for days.

## The rebuild

**Cause.** The log was limited to an eighth of the capacity, also beside free space, and nothing slowed the writes. Each finished copy was useless.

**Fix.** The limit is 2/3 of the usable space if that is more. `RebuildPacer` grants a quarter of a budget below that limit at once, and 5/8 in proportion to the copied bytes.
Afterwards it grants half of what the member acknowledges, so that it catches up.

**Rejected.** Retention up to the free space lets a stuck rebuild stop all writes. A threshold on the retained size stops them after a copy starts again, since the log then is already long.
With one credit for all proposals, bulk writes would delay lock renewals.

**Cost.** Once the first quarter is spent, writes to a nearly full set can fall to about 1/13 of the rate of the copy. If small writes exhaust their credit, every proposal waits behind them for the next batch.

**Open.** Nothing is paced while the copy has stalled for 2 s. Where under an eighth of the capacity is free, the source's disk fills before the budget is spent.
See also [the bugs of the pacing](bug-rebuild-pacing.md).

**Tests.** The scripts, `ScrubUnderLoadTest` with inline, small and bulk writes, and `RebuildPacerTest` with small and bulk writes.
