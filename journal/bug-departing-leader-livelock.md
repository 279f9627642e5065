# A leader that was being replaced resigned without end

Found by a model that tested administration independently: `departing-leader-handover-livelock`, for a set and for the store.
One follower was down, and the spare could not reach the other.

**Cause.** Only the old leader could win an election, and it resigned again as soon as it had.

**Fix.** A leader that is elected again after such a handover serves for 2 s before its next attempt. The delay doubles up to 1 minute, until another member leads.

**Cost.** While the faults last, each attempt costs an election. After their repair, the replacement can take another minute.

**Test.** `DepartingLeaderServesWhileNoSuccessorCanBeElected`.
