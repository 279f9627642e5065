# A snapshot had old times (K45, partly open)

Known from the design of [snapshots](snapshots.md).

## A transaction's times

**Cause.** An intent can be resolved epochs after its commit. If its file or directory has changed in between, the versions for those epochs already exist. Only their link counts were corrected.

**Fix.** From command version 4, a resolution gives those versions the commit's change time, and a narrow directory's versions its modification time too.
No reader has seen them, since a read of a snapshot waits for earlier intents.

**Test.** `HistoryTest.LateResolutionCorrectsTheTimesOfLaterVersions`.
