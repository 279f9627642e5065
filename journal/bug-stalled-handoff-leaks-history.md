# A stalled handoff leaked the history of its slots

Found by a model that tested release 0.4.0 independently: `stalled-handoff-leaks-history`. A handoff waited for over 35 s after the removal of a project's last snapshot.
The destination then kept the history of those slots for ever, and `shoal fsck` called the volume damaged.

**Cause.** `update_retentions` ended a retention once the owned slots had no history. The handed-off slots no longer counted, so the last batch brought history
without a retention, and `HistoryCollector` visits only the projects that have one.

**Fix.** Since command version 4, a retention ends only when the set stores no history of the project in any slot.

**Rejected.** Adding only the slots of the outgoing move, as the finder proposed, needs the move's state and ignores a destination that has imported a part of the history.

**Cost.** A retention that has become empty lasts until the purge or the discard of a move. History that an earlier release has leaked is collected after the project's next snapshot.

**Test.** The script.
