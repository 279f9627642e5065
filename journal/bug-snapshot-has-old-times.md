# A snapshot had old times (K45, partly open)

Known from the design of [snapshots](snapshots.md).

## A transaction's times

**Cause.** An intent can be resolved epochs after its commit. If its file or directory has changed in between, the versions for those epochs already exist. Only their link counts were corrected.

**Fix.** From command version 4, a resolution gives those versions the commit's change time, and a narrow directory's versions its modification time too.
No reader has seen them, since a read of a snapshot waits for earlier intents.

**Test.** `HistoryTest.LateResolutionCorrectsTheTimesOfLaterVersions`.

## A wide directory's times (open)

A set reports its first change to the directory's home, and defers the next report for 2 minutes. A snapshot has the home's record. `snapshot-has-old-time-of-wide-directory` shows it, and is expected to fail.
These designs were rejected by reasoning, and none was built.

| Design | Verdict |
|---|---|
| Correct the versions when a report arrives | The snapshot may have been read by then, and must not change. A report also has only the latest time, not that of each epoch |
| Report before an epoch is read | The set would have to keep a time for each epoch, and one set's outage would block every read of the snapshot |
| The latest `created_at` of the snapshot's entries | It misses removals, and each `stat` would scan the whole directory |
| Versions of each set's time record, read from all sets | Exact. But those records belong to a set and not to a slot, whereas history is indexed, moved and revived by slot. It needs a new kind of version, with its own handoff |
