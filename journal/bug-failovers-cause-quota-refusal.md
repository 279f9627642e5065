# Failovers caused `EDQUOT` below the limit

**Found** in release 0.4.0, whose known issues list it (K93). A call that fits once unlinked files are freed gave `EDQUOT` after 40 s, while leaders kept changing.

**Cause.** Each new leader starts the grace period of unlinked files again, but the 40 s counted from the call's start.

**Fix.** A set's report states how much of those 40 s remains since the start of its term, or since [a queue may have delayed renewals](bug-undetected-queue-frees-open-files.md). The home passes on whether any set with unlinked files has such time left,
and the call then keeps waiting. A silent set's time runs out at the home.

**Rejected, by reasoning.** Logging a file's silence, as for locks, would also free it in time. But renewals of handles are not logged. One that follows a logged silence would have to
wait for a commit, on three paths, or a successor would free an open file.

**Cost and limits.** If leaders change more often than every 40 s, the files are still not freed, and the call waits up to `request_timeout`. A refusal for a file that stays open can
come up to 40 s later after a failover. The wait for space on a full set is unchanged.

**Test.** The scenario `quota-wait-through-failovers`. `failovers-keep-quota-of-removed-file` is an expected failure for that limit.
An overload restarts the grace period too, and gave the same `EDQUOT`, which the promise checker found (`stress/overload-causes-quota-refusal`).
