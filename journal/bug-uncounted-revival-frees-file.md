# A revival under an earlier release retained no removed file after the upgrade

**Found by** a model that tested the repair independently.

**How it showed.** `7691dfe` revived a set and left a file two names and one link. After the upgrade `shoal status` gave no warning, and the removal of one name freed the file.

**Cause.** That release kept no revival count, so the volume counted as never revived.

**Fix.** If the count is 0 and a set's record has a revival, the controller raises it to 1. The volume then behaves as after any revival.

**Cost.** After the upgrade, such a volume frees no old file until `shoal fsck --repair`.

**Test.** `PlanningTest.PublishesARevivalUnderAnEarlierReleaseOnce`. The original script needs the programs of both releases, so it is not in the suite. It failed before the fix and passed after it.

**Limits,** from reading. The record of a set that was drained since has no revival.
Its only trace is a skip of 2^32 in the id counters, which equals ordinary use. Counting that was rejected by reasoning: a volume that was never revived would stop freeing space.

**A second repair.** A model that tested the numbering of revivals independently revived one set nine times under the previous release. After the upgrade and a clean repair,
the status still asked for one in 2 of 3 runs. From reading, the store adopts the set's greater number only after the repair has recorded the smaller one. No fix was tried, and there is no test, because it needs both releases.
