# A restore repeated the recovery of a confirmation

Found by a model that tested recoveries independently. Restoring a backup from before a confirmation stopped the volume and evicted every client.

The controller starts a recovery for each uncertain election that a leader reports and the set's record lacks. The restore took that record from the backup, and a leader reports its elections for ever.
`Reconciler::plan_sets` now copies them from the leader, also for a set that the backup lacks. An election whose recovery has not ended still starts one, since its set has `lost_after`.

The test is `restore-repeats-recovery`. Its variant `loss` has a confirmation that drops a write.
