# An overload kept a dead client's locks for minutes

**Found by** reading [the fix of K135](bug-overload-sustains-itself.md). On an overloaded set a holder's silence counted at an eighth, towards 30 s. A queue of 1.5 s thus kept a dead client's lock for up to 4 minutes, against the promised 19 s.

**Cause.** The allowance did not depend on the queue's length.

**Fix.** The timeout is the renewal period and four times the longest delay during the holder's silence, but at least 15 s and at most 4 minutes. A renewal passes the queue up to four times:
on a connection that its sender then closes, twice in the handshake, and again. A queue of up to 3 s therefore changes nothing. A silence under a longer timeout is not logged, since a successor would apply 15 s to it.

**What stays open.** Behind a longer queue the locks last longer than 19 s. No rule of the leader alone can end that for every queue: if requests wait 22 s in the network, a client that dies just after a renewal
and one whose next renewal is in the queue have sent it the same bytes for 25 s. A closed connection proves nothing, since live clients close theirs too. Renewals through the followers would help where only the leader's queue is long, and were not built.

**Wrong guess.** The first test published files. Those calls take several requests, so the queue emptied in waves, the set was mostly not overloaded, and the test passed without the fix.

**Tests.** `overload-keeps-lock-of-dead-client`, and `overload-is-reported-and-keeps-locks` for live clients behind a queue of 22 s. The first one's variant `.long-queue` is an expected failure.

## The silence timeout of a connection

Found by reading. An overload could raise it to 32 s. If an outage of 20 s followed directly, TCP's next retransmission could come after over 30 s, and an open file's grace period end before the renewal.
The limit is now 22 s, and the next connection follows within 1.25 s, which is within `kMaxHolderOutage + kMaxRenewalRetryDelay`. A connect has its own timeout of 1 s, so it does not back off. No test shows this case.
