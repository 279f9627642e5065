# An interrupted lock waiter kept its queue position

A model that tested the locks independently suspected it from the code, and the simulator showed it. After an interrupted wait, the same owner's next wait overtook earlier waiters.

**Cause.** The request that leaves the queue belonged to the file's `FileLocks`. If its first attempt was lost, closing the file cancelled the repetition, and the leader kept the waiter as [absent](bug-paused-waiter-loses-turn.md) for 5 minutes.

**Fix.** The session repeats the request. A disconnect does not wait for it.

**Limit.** Waits have no ids. A new wait of that owner has the old position until the request arrives, and then goes to the end of the queue.

**Test.** The scenario `lost-queue-departure`.
