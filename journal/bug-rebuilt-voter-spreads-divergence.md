# A rebuilt voter made a wrong state the majority

**Found by** a model that read the replication code.

**How it showed.** One bit of an attribute was flipped in a follower's memory, and the other follower was rebuilt from it. `fsck` then took the healthy leader
out of service, and clients read the wrong value.

**Cause.** Only a learner was treated as a copy. A lagging voter kept its vote in comparisons, so its source had two.

**Fix.** A member saves that it is an unverified copy before it installs a checkpoint. Such a copy decides no difference between voters. The leader compares as soon as
all voters have caught up. A copy is verified if all voters, or a majority without copies, have its digest. Otherwise the set is disputed, and both states are kept.
While no voter differs, a copy counts towards a learner's promotion, since a set whose third member is lost could otherwise never replace it.

`shoal status --check` also succeeded between a checksum mismatch and the end of its comparison. The set is now `degraded` meanwhile.

**Cost.** One scan of each member's index after a rebuild. A difference between the two other members before then needs an administrator.
The metadata record has one more field.

**Open.** A leader with a wrong state serves until the comparison ends, and nothing reports a difference that no write has shown.

**Tests.** `replacement-spreads-divergence.rebuild`, `DivergenceTest.RebuiltVoterHasAVoteOnceItIsVerified` and `StatusShowsAChecksumMismatchUntilTheComparisonEnds`.
The script used to pass if the flipped bit missed the member's state. It now repeats such an attempt.
