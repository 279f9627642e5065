# A member with a hung disk blocked its own replacement

Found by a model that tested durability independently: `hung-read-blocks-replacement`. The spare was still a learner after 60 s.
Replacing a dead member took 6 s instead of 0.9 s. Both came from the fix in bug-copy-decides-dispute.md.

**Cause.** The comparison before a promotion waited for every member's digest.

**Fix.** Each learner has its own comparison, which ends once the learner has answered and a majority of the voters agrees. Any difference starts a complete one.

**Cost.** A replacement may not compare the slowest voter.

**Open.** A comparison for `fsck` or for unequal write checksums still waits for as long as a member reports that it is computing.

**Tests.** `PromotionDoesNotWaitForTheDigestOfADeadMember`, `PromotionDoesNotWaitForTheDigestOfAMemberWithAHungDisk`.
