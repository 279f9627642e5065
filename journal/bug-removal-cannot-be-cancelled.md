# A removal could not be cancelled after its only spare had failed

**Found by** a model that read the code. The set stayed `rebuilding`, which also pauses its moves, until a new server was added.

**Cause.** The controller reinstates only an added server, and `add-servers` refused the removed one because it still belonged to the set.

**Fix.** `add-servers NAME` accepts a removed server that is still departing, and forms no set from it.

**Test.** `PlanningTest.RemovedMemberIsAddedAgainAfterItsSuccessorFails`.
