# A constant skew raised the clock offsets for ever

A lead of a model that tested the operator's tools independently. With one set 2 s ahead, each catalog with an undo window gained two marks every 30 s, which is 170,000 in 30 days.
The offsets also rose by 4 s every 30 s while a home was down, so its marks could not determine the state at a time of that outage.

**Cause.** A set whose [offset](clocks.md#recovery) is not a multiple of 4 s rounded it up every 30 s. Sets that disagree never reach the same offset, so each attempt raised them all.

**Fix.** The delay before such an attempt grows fourfold with each one, up to 6 h. A set that another one has overtaken still rounds at once, if its offset is 30 s old.
Commands before version 4 apply as they did.

**Rejected.** Merging the marks leaves the outage undetermined. Never retrying leaves different offsets for good after a short fault, and with them the wrong order of file times on two sets.

**Costs.** If a long skew is corrected gradually, or within 30 s of an attempt, the offsets can differ until the next attempt. Until then, file times on two sets are ordered only to within 0.5 s.
A lasting skew still adds a few seconds every 6 h, so the times of a home's outage can be refused if it covers several attempts: those of the skew's first minutes, or of a day.

**Test.** `LogicalClock.ConstantSkewRarelyChangesTheOffsets`.
