# A revived set served slots that it had handed off

**Found by** a model that tested durability independently.

**How it showed.** In `durability/revival-in-restore-serves-moved-slots` and `durability/revival-serves-unrecorded-handoff` a client read replaced content,
and its synced write was purged later.

**Cause.** A reconciling store ordered the revival without a layout. And a survivor that was still copying served the move's slots until a batch reached the destination.

**Fix.** A revived set serves no slot until it has a published layout that is as recent as its revival, and has adopted the moves in it. A restored store publishes none before it has asked
every set. The layout also names the move from the set that was running at the revival, whose destination must first say whether it has taken over.

**Failed attempt.** At first the set asked only about a move that its own log showed, and refused only that move's slots. A survivor can miss the whole move.

**Cost.** The set is unavailable until a restore ends. It also waits for one answer of that move's destination.
Before it logs a lost handoff again, it must finish the purge of an earlier move.

**Tests.** Both scripts, and the scenario `revival-after-unrecorded-move`.
