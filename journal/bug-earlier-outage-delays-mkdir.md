# An earlier outage delays the detection of the next one

**Found by** a model that tested the core independently (`durability/earlier-outage-delays-mkdir`). Release 0.4.0 did not have it.

**How it showed.** A set was paused once, and a client did not use it afterwards. When the set was killed any time later, one `mkdir` of that client in
another set's directory took 8.1 s instead of 0.3 s, or 10 to 14 s if the set fell silent. A call after the silence of only its leader took 2.3 s instead of 0.5 s.

**Cause.** Since [late answers count](bug-overload-sustains-itself.md), the answer to a probe that has waited through a pause sets the set's round-trip time to its
maximum of 2 s. Only a later answer lowered it. A search fails after four round trips, and the silence limit grows with them too.

**Fix.** A call resets the round-trip time if no other attempt is in flight, the set has not answered for 10 s, and no search has begun since its last answer.
That is the period for which a round trip already counts as evidence of a queue. A client that keeps waiting for an overloaded set keeps its estimate.

**Test.** `durability/earlier-outage-delays-mkdir` took 8.1 s before the fix, and 0.3 s in 4 of 4 runs with it. The silent cases were not run again.

**Cost.** A client that was idle for 10 s treats an overloaded set as a new client does: it probes after 0.2 s of silence instead of up to 2 s.

**Still open.** A call within 10 s of the late answer uses the old estimate, and waits 8 s (`durability/earlier-outage-delays-mkdir.recent`, 4 of 4 runs; 0.3 s on 0.4.0).
One late answer does not distinguish a pause from a queue. A second probe would, but it adds a request from every client to an overloaded set. That was not tried.
