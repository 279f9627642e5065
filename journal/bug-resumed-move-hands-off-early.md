# A resumed move stopped serving before it had caught up

Found by a model that tested the namespace independently: `namespace/resumed-move-hands-off-early`. The slots were unavailable for 30 s without a fault.

**Cause.** After 64 batches that did not beat the smallest backlog so far, the source handed off with any backlog.

**Fix.** That rule is gone, and [a handoff's backlog is bounded](bug-handoff-to-full-set.md). So that a move still finishes, a source that is behind
admits 64 changes to the moving slots for each batch. This also fixes the lead about the unbounded backlog.

**Cost.** Changes to the moving slots are slower while a move catches up.

**Tests.** The script, and the scenario `backlog-at-handoff`.
