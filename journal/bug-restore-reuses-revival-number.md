# A revival during a restore counted as repaired

**Found by** a model that tested the repair independently, with two scripts: one races the first reconciliation round, and in the other every server that knows the former revival is down.

**How it showed.** After the restore of a backup from before a repaired revival, and a second revival, the removal of one of two names freed the file. The other gave `EIO`.

**Cause.** The revival took the backup's count plus 1. The restore then merged the former store's layout, in which that number was already repaired.

**Fix.** The end of a restore has seen every set and the latest layout. If a revival is unfinished then, it raises the greatest count by 1. The revived set serves only afterwards.
Waiting for one reconciliation round before the revival was rejected, because it does not cover the second script.

**Cost.** Such a revival can use two numbers. The restore of a backup that was taken before a revived set converged needs another repair.

**Test.** `durability/restore-reuses-revival-number`, the script without the race.

**Open.** A number that only the lost disks and the lost store knew is reused, and inode numbers with it: `operator/lost-revivals-reuse-inodes` is expected to fail.
No remaining disk records how many revivals were lost, so no fixed skip suffices.
