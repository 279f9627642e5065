# A long round trip or slow syncs prevented every election

Found by a model that tested durability independently: `delayed-member-blocks-election`. Two members with a round trip of 400 ms elected no leader in 40 s.

**Cause.** A pre-vote waited for 300 ms and a vote for 3 s, however often they had timed out.

**Fix.** A pre-vote waits for `quorum_timeout`, which also bounds the round trip of a working leader. The vote's timeout doubles up to 12 s.
After a lost vote, the jitter grows with the reply latency, so that distant candidates do not keep splitting the vote.

**Cost.** An unanswered pre-vote is repeated after 1 s instead of 300 ms. A round trip over 1 s, or a vote that takes over 12 s to save, still counts as a failure.

**Tests.** `ElectsALeaderWhenRoundTripExceedsElectionTimeout`, `ElectsALeaderWhenSavingAVoteTakesSeconds`.
