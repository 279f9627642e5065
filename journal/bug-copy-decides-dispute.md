# A copy of a diverged member outvoted the correct one

Found by a model that tested the servers independently: `replacement-spreads-divergence`. K7 is the same mistake in a disputed set. A spare was rebuilt
from a follower with a flipped bit, a correct member was erased, and `fsck` took the last correct one out of service.

**Cause.** A learner became a voter without a comparison, although its digest only repeats its source's.

**Fix.** A learner is promoted only after its digest has equalled that of a majority of the voters. A disputed group adds and promotes nobody. K7 is fixed.

**Cost.** A replacement takes one more scan of the index on each member. A dispute whose third member is lost needs a revival.

**Open.** A lagging voter is still rebuilt from one member without a comparison, and a slot move copies the leader's state unverified.

**K12** is open, with the expected failure `diverged-leader-serves-reads`. Checksums catch a disk's damage at each read. A difference that passes them shows only in a comparison, and no read can wait for one.

**Tests.** `CopyOfADivergedFollowerGetsNoVote`, `SpareDoesNotDecideADispute`.
