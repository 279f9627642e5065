# One idle connection kept a dead client's lock

**Found by** a model that tested the core independently, as a regression of [the fix for undetected queues](bug-undetected-queue-frees-open-files.md).
After a failover of a quiet set, a dead client's lock lasted 56 s instead of 22 s if one connection to the new leader had no handshake.

**Cause.** Until a term's first timely request, one stalled handshake counts as a queue. The raised timeout then stayed for 34 s, although the waiter's requests showed that there was no queue.

**Fix.** A timely request discards the raised timeouts if the term has had no late request and no eight stalled handshakes. A real queue normally delivers a late request first.

**Rejected, by reasoning.** Ignoring fewer than eight handshakes would also close the case below, but fewer than eight live clients behind a real queue would lose their locks.

**Wrong guesses.** Page leases seemed to have the same mistake. A variant with a mapping passed without any fix, so they are unchanged.
The lock expires only at the next scan, so a nonblocking request was expected to be refused. It succeeded within 0.5 s in 8 of 8 runs.

**Open.** If the term has had a late request and none since was timely, one stalled handshake still raises the timeout for 34 s. No test shows that case.

**Test.** `stress/idle-connection-keeps-lock-of-dead-client`.
