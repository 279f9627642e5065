# A call times out on a set that has returned

Found by the random simulation, seed 22012333. A client with `request_timeout` of 5 s began a write 6.8 s after its set had elected a leader, and the write timed out without having been sent. Nothing was lost.

**Cause.** The client had probed a member that was without power. Such a probe accepts a late reply for a minute, and while one is pending, the search takes the set for [overloaded](bug-overload-sustains-itself.md) and waits up to 8 s between rounds.
The long poll to that member was lost too, and it became the leader. The round 3.4 s after the election skipped it, since its own repetition was not yet due, and for the same reason a follower's hint was not followed. The next round came 11.7 s after the election.
The [shorter delay for a set that has been silent for 10 s](bug-probe-delays-free-open-file.md) applies only from the next round on.

**Fix.** A round is due no later than the moment at which the set will have been silent for 10 s, or 3 s after the previous round if that is later. A shorter limit for every set had brought the collapse under overload back.

**Test.** The scenario `call-after-silent-outage` failed in 11 of its first 200 seeds, and now in none.
