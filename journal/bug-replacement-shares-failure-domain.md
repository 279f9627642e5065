# A replacement put two replicas in one failure domain

**Found by** a model that tested the operator's tools independently: `replacement-removes-voter-of-other-rack`. Two members were retired at once, each for a
spare in its own rack. The first finished spare displaced the member of the other rack, and the loss of one rack then stopped the set.

**Cause.** Failure domains were checked on the desired members only. The set's leader, which knows no domains, removed the first undesired voter.

**Fix.** The store already gave a spare the index of the member that it replaces. The leader now keeps its voters in that order (`align_voters`), and swaps a
learner with the voter at its index. The store makes each such pair safe in any order of the copies: while another copy is pending, a spare may not be in the domain of a departing voter.

**The same mistake.** `reinstated-member-shares-failure-domain`: the controller reinstated any working departing member for any lost one, without a check of its domain.
The set then shared a domain for good. It now checks the domain, and prefers a spare for a lost voter, which is not the departing member's successor.

**Options.** A predecessor's id or a domain in `RaftMember` changes the log's format, and the members of existing sets would lack it. Pairing the k-th learner with the
k-th undesired voter fails when a departing voter is reinstated at another index. Promoting no learner until all have caught up makes one copy wait for another, and still has a wrong step.

**Kept.** A departing voter that is down is removed first, whatever its domain: three working replicas in two domains survive more than two working replicas do.
The status then reports the shared domain, because it checks the voters as well as the desired members (`PlanningTest.StatusReportsVotersThatShareADomainDuringAReplacement`).

`restart-during-replacements-shares-rack` shows the remainder, and is expected to fail. The voters are A, B and C, B is down, and A's successor has caught up.
Either B never returns and C's disk fails, or B returns and A's rack fails. The leader has the same inputs in both. Only the voters A, its successor and C survive the first, and they do not survive the second.
So no choice at that time is right for both. Keeping B as a learner, to swap it back if it returns, would shorten the exposure. That is not built.

**Cost.** A spare in the domain of a departing voter is refused until that voter's replacement ends, also for a lost member.

**Tests.** The two scripts. The simulation `overlapping-replacements` replaces members, erases disks and ends the copies in a random order, and checks each millisecond
that the intact voters have lost no domain. It fails on 7 of 40 seeds without the first fix, on 3 of 30 without the second, and on none of 100 with both. Also `PlanningTest.SpareInTheDomainOfADepartingVoterWaitsForItsReplacement`.
