# Live clients behind a slow link lost their locks

**Found by** the author of [the fix for a dead client's locks](bug-undetected-queue-frees-open-files.md#a-dead-clients-locks), as its cost. Two live sessions behind a growing queue lost both locks beside a timely client, and had kept them before.

**Cause.** With fewer than eight late sessions, a delay counted at most as the time since the last timely request, also for the locks of those sessions.

**Fix.** The locks of a session that has itself been late get the whole delay. Other sessions' locks keep the limit.
The 34 s for which a raised timeout stays now count for each lock, so that the slow sessions do not prolong a dead client's.

**Cost.** A client that was late during an overload and then dies keeps its locks as long as the late sessions do, as before that fix.

**Open.** A single slow session makes no overload, so its locks expire after 15 s without a renewal, as they always did (`.single`, an expected failure).
A model that tested the core independently saw such a loss in 1 of 10 runs on a link of 1 Mbit/s. That run was not traced.
Counting one session's delay was rejected by reasoning: a pause of the client or the leader also makes a request late, and would prolong a dead client's locks.
A session whose first delayed renewal takes over 12 s cannot be told from a dead one either.

**Test.** `stress/slow-clients-lose-locks`.
