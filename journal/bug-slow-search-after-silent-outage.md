# A call times out on a set that has returned

**Open.** Found by the random simulation, seed 22012333. A client with `request_timeout` of 5 s began a write 6.8 s after its set had elected a leader, and the write timed out without having been sent. Nothing was lost.

**Cause.** The client had probed a member that was without power. Such a probe accepts a late reply for a minute, and while one is pending, the search takes the set for [overloaded](bug-overload-sustains-itself.md) and waits up to 8 s between rounds.
The long poll to that member was lost too, and it became the leader. The round 3.4 s after the election skipped it, since its own repetition was not yet due, and for the same reason a follower's hint was not followed. The next round came 11.7 s after the election.
The [shorter delay for a set that has been silent for 10 s](bug-probe-delays-free-open-file.md) applies only from the next round on.

**Why it is not fixed.** A shorter limit for every set has been tried, and brought the collapse under overload back. Following the hint would help this seed, but not a client whose round comes just before the election, and it adds probes to an overloaded leader. That was not tried.

**Not verified.** It has not been seen over TCP, where it should be rarer. The simulator loses the probe for good. The real transport retransmits it, gives up a connection attempt after 1 s, and closes a silent connection after 2 to 32 s. Each of these ends the probe.
The simulator's network and its check are unchanged, so a random seed with the short timeout can fail in this way again.

**Test.** The scenario `call-after-silent-outage` is expected to fail, and does in 11 of its first 200 seeds.
