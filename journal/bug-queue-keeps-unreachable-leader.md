# A past queue keeps an unreachable leader

**Found by** a model that tested [the overload fixes](bug-overload-sustains-itself.md) independently. It is a regression of those, and was not released.

**Symptom.** The clients' link to a leader was congested for 2 s and then failed. Calls stalled for 35 s, and all 8 live clients lost their locks, although they reached both followers.

**Cause.** A leader with a queue does not hand over as `unreachable`. `OverloadDetector::has_queue` ends after 8 timely requests or 30 s without a late one, and a leader that is cut off receives none. The delay was under 1 s, so the set was not overloaded, and locks expired after 15 s.

**Fix.** The queue prevents the handover only while bytes of clients have arrived within 2 s. `TcpTransport` reports that time through `ClientInputMonitor`, and counts handshakes and partial messages.

**Test.** `stress/queue-keeps-unreachable-leader`: calls stalled for about 3 s in 25 runs and for 6.7 s in one, and no lock was lost.

## What failed

Counting requests and probes instead of bytes, with a limit of 3 s, passed the new test, `stress/overload-outlasts-burst` and `reactions-to-capped-set`. In `stress/overload-is-reported-and-keeps-locks` the leadership then circled among the members, and all 40 locks were lost. With a limit of 5 s, the new test's calls stalled for 10 s.

## Limits

- Any client's connection counts, and so does [an unfinished handshake](bug-monitoring-keeps-unreachable-leader.md). If one of them sends bytes every 2 s, but no timely requests, the handover still waits for up to 30 s.
- The simulator's transport is no `ClientInputMonitor`, so simulations do not cover this rule.
