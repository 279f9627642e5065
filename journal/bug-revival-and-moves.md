# A revival during or after a move destroyed files or left slots disputed

**Found by** a model that tested the operator's tools independently, and a model that read the code (K2).

**How it showed.** In `operator/revival-during-move` about 50 of 200 files that the survivor held gave `ESTALE` after the move. Slots of a missed move had two owners or none (K2, fixed).

**Cause.** The destination's progress did not say which history of the source it had copied, and nothing compared a revived set's slots with the layout.

**Fix.** Batches carry the source's revival version. The destination removes its copy of the slots when an import starts or that version rises. A revived set
adopts the moves that the layout records.
No leveling move starts towards a degraded set: the scenario `fsck-after-lost-content` lost a directory to one.

**Cost.** Each import starts with a scan of the destination. bug-revival-loses-moved-files.md covers a destination whose survivor missed the move.

**Tests.** The scenarios `revival-of-copying-source`, `revival-of-former-owner`, `revival-after-unrecorded-handoff` and `revival-of-new-owner`.
