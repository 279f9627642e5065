# A restore undid a removal and omitted a silent member

**Found by** models that tested durability and the operator's tools independently.

**How it showed.** In `durability/restore-undoes-removal` a removed server was a member again. In `operator/restore-omits-silent-member` a member was missing
from the status, and was not rebuilt after a disk swap.

**Cause.** The reconciler chose members by liveness, and marked only registered servers as added.

**Fix.** It takes the desired members from the set's log or the backup, whichever is later, and records a server for each member.

**Cost.** Until its first heartbeat, such a server has its name as its failure domain.

**Tests.** The scenarios `restore-during-removal` and `restore-without-new-member`.
