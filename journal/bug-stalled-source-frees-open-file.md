# A move's destination freed open files while its source could not commit

Found by a model that tested the core independently: `namespace/stalled-source-frees-open-file`. 10 of 20 open, unlinked files gave `ESTALE`.

**Cause.** Until the layout records a move, only its source can redirect renewals, and the destination assumes that it does while its batches arrive.
A source with an overdue proposal held every read, renewals too, before it checked the ownership.

**Fix.** That wait refuses requests for slots that the set does not own. No cost is known.
