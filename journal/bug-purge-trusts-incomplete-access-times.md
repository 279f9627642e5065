# A purge trusted access times that an upgrade or a revival had left incomplete

**Found by** a model that tested the operator's tools independently, for the updates that [0.4.0 dropped](bug-lost-access-times.md). The model that fixed it
found the same after a revival: the survivor had missed a read, and `--not-accessed-for 30d --delete` removed that file seconds later.

**Cause.** Such a file equals one that nobody has read. No set recorded since when its access times are complete.

**Fix.** A set raises `access_times_complete_since` at its first command after an upgrade, and in a recovery in which it may have lost changes. A handoff passes it on.
A purge asks every set, and fails if its duration reaches back before that time. That request waits for a running recovery, and makes an idle set log its first command.
The time is [that of the first purge](bug-wrong-clock-dates-access-time-loss.md).

**Rejected.** A logical timestamp instead of a file time: one set's clock that is a year ahead raises every set's offset, and the time would then look a year old.
Sparing only the files of the affected sets would purge a random part of the tree.

**Cost.** No purge by access times runs for its duration after the upgrade or such a recovery. The listing and the other criteria work.

**Not covered.** A confirmation that starts no recovery. It loses updates only if a disk was restored, like any other change that no set has seen.

**Test.** `purge-trusts-incomplete-access-times` and its variant `revival`.
