# An undetected rollback of the store reused a move's epoch

**Found by** a model that tested durability independently.

**How it showed.** In `durability/store-rollback-reuses-move-epoch` the store recorded slots for a set that never got them. Reads timed out while the status was `healthy`.

**Cause.** The detector compared only layout versions, which the start of a move does not raise.

**Fix.** A heartbeat carries the greater of the server's assignment version and its outgoing move's epoch. The detector and the restore use it.

**Cost.** A few bytes in each heartbeat.

**Tests.** That script, and `durability/store-rollback-is-reported`, which requires the detector's report and the repair by a restore.
`store-rollback-erases-set` keeps the host marks, so its store elects no leader and never reaches the detector.
