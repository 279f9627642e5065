# A removal could not be cancelled after its only spare had failed

**Found by** a model that read the code. The set stayed `rebuilding`, which also pauses its moves, until a new server was added.

**Cause.** The controller reinstates only an added server, and `add-servers` refused the removed one because it still belonged to the set.

**Fix.** `add-servers NAME` accepts a removed server that is still departing, and forms no set from it.

**An incomplete fix.** It required the flag `was_removed`. The record of a server that is down at its removal is dropped, so it returns without that flag, as a model that tested the operator's tools independently found.
Every departing member that is not added is now accepted.

**Tests.** `PlanningTest.RemovedMemberIsAddedAgainAfterItsSuccessorFails` and `removal-of-down-server-cannot-be-cancelled`.
