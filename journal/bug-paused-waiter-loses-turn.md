# A paused waiter lost its position

**Found by** a model that tested the locks independently (K128). A mount that was paused for 8 s while it waited for a lock got it after a later waiter, although it had resumed before the release.

**Cause.** A waiter that is silent for 5 s must not delay the others, and the leader removed it for that.

**Fix.** It now stays in the queue for 5 minutes as absent, and delays nobody. Its next request restores its position, behind any waiter that has been given its turn meanwhile.
A full queue drops its absent waiters.

**Tests.** `paused-waiter-loses-turn` and `LockQueuesTest.AnAbsentWaiterReturnsBehindOnlyTheWaiterThatHasItsTurn`.
