# A drain is accepted although one slot fits no other set

Open. Found by a model that tested moves independently: `namespace/drain-accepted-with-heavy-slot`. A set's data is in one directory that exceeds
the free space of each other set. `drain-set` succeeds, but the drain does not finish until a set is added. The status warns of a cancelled move.

**Cause.** `SpacePlanner::check_moves_fit` assumes that all slots of a set have equal bytes.

**Fix.** Not attempted. The command would have to wait for a survey of the slots' sizes.

**Test.** The script, which is expected to fail.
