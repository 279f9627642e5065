# A lock waiter with a slow link lost its position at every turn

Found by a model that tested the core independently: `delayed-lock-waiter-starves`.

**Cause.** A waiter lost its position 500 ms after each reply, and later waiters passed it after 1 s even if its turn had come.

**Fix.** A waiter whose connection is open keeps its position for 5 s. A later waiter passes only one that a held lock blocks, which is the only case
in which yielding can deadlock.

**Cost.** A waiter that is paused or cut off delays the next by up to 5 s instead of 0.5 s.

**Tests.** The script, and `LockQueuesTest.AConnectedWaiterKeepsItsTurnUntilItsTimeout`.
