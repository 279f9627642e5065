# The confirmation of a new set started a recovery

The simulator's random seeds 22006764, 22007357 and 22024150 found it, as "a recovery has started without a revival". In each, an added set needed
`confirm-disks` before the store had recorded its initialization. The set had no slots and had lost nothing, but a recovery evicted all clients. No data was lost.

| Seed | The elected log | Cause | State |
|---|---|---|---|
| 22006764 | Has the initialization | The [check](bug-lossless-confirmation-starts-recovery.md) took every set that the store records as uninitialized for a loss | Fixed |
| 22007357 | Is empty | The same. Besides, a log without a command of version 4 counts as one of an earlier release, whose entries have left no evidence | Open |
| 22024150 | Has only two membership entries | Only the latter: the initialization preceded the check | Open |

**Fix.** For a set without slots and without a revival, the check waits until the rebalancer has recorded the initialization, and then runs unchanged.
If that takes 15 s, a recovery starts, as for any refusal. A set with slots still starts one at once: a repeated initialization would give it those slots without their records.

**Open.** `SetState::skip_ids` leaves `has_witnessed_log` false for a log without a command, so `CheckLoss` refuses to end the set's wait. The set alone cannot tell a new log from one that was
rolled back to its start. The store can, and `CheckLoss` would have to carry that fact. That changes how a log entry applies, and the log fixtures of 0.5.0 were already written, so it was not attempted.
The simulator's check is unchanged, and random seeds can still show this case.

**Cost.** If the initialization cannot finish, the recovery starts up to 15 s later, and sets that were confirmed at the same time wait that long.

**Tests.** `confirmation-of-new-set` failed on 40 of 40 seeds without the fix, and passes on them with it. `confirmation-of-empty-log` is an expected failure, on 40 of 40 seeds.
