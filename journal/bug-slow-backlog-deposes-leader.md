# A follower's backlog on a slow link deposed the leader

**Found by** a model that tested the operator's tools independently.

**How it showed.** One member was down. The other follower returned from a partition over a link of 2 Mbit/s. The leader logged "check the MTU" and
stepped down, although no other member could be elected. A publish took 31 s.

**Cause.** The follower rejected the first probe, because it had missed entries during the partition. That counted as a
[loss in transit](bug-leader-with-wrong-mtu.md), and the first batch of 1 MiB took longer than the 2 s that follow a loss.

**Fix.** A loss counts only if the member has accepted an append since it was last silent or restarted, and in this term. An empty probe suffices, so a wrong MTU is
still detected. The tester's script, `slow-follower-deposes-leader.py`, then showed no resignation, and a publish of 19 s for its backlog of 4 MiB.

**Cost.** From reading: if large packets are dropped from the moment of a member's return, detection can take one more connection failure.

**Open.** From reading: a connection that fails on such a slow link while heartbeats continue is a real loss, and still deposes the leader.

**Test.** `ElectionTest.LeaderStaysWhileOnlyLiveFollowerReceivesBacklogSlowly`, which failed before the fix.
