# `stalled-handoff-leaks-history` (open)

Found by a model that tested release 0.4.0 independently. The link to a new set fails during a handoff, and the last snapshot is removed meanwhile. After the move, the
new set keeps the history of its slots for ever, and `shoal fsck` calls the volume damaged. With --control, the snapshot is removed after the move.

**Promise:** docs/snapshots.md: the space of a removed snapshot "returns after a few seconds", and "Failover, growth, drain: None. History moves with its slot".

**Trigger:** a handoff that waits for over 35 s, as for a destination that is down, after the end of a project's last snapshot or policy.

**Cause, from reading:** update_retentions (src/state/history/versions.cc) ends a retention once the owned slots have no history. The handed-off slots no longer count.
add_handoff (src/state/migration/export_batch.cc) then sends no retention for the project, and HistoryCollector collects only the projects that have one.

**Proposed fix:** in update_retentions, also count the slots of an outgoing move that is handed off but not transferred.

**Same mistake:** a drain, if the destination has ended its own retention before the last batch arrives.

**Repeated:** 3 of 3, control 0 of 2.

**State.** No fix has been tried. The script is the test, and is expected to fail.
