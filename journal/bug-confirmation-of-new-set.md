# The confirmation of a new set started a recovery

The simulator's random seeds 22006764, 22007357 and 22024150 found it, as "a recovery has started without a revival". In each, an added set needed
`confirm-disks` before the store had recorded its initialization. The set had no slots and had lost nothing, but a recovery evicted all clients. No data was lost.

| Seed | The elected log | Cause |
|---|---|---|
| 22006764 | Has the initialization | The [check](bug-lossless-confirmation-starts-recovery.md) took every set that the store records as uninitialized for a loss |
| 22007357 | Is empty | The same. Besides, a log without a command of version 4 counted as one of an earlier release, whose entries have left no evidence |
| 22024150 | Has only two membership entries | Only the latter: the initialization preceded the check |

**Fix.**

1. For a set without slots and without a revival, the check waits until the rebalancer has recorded the initialization, and then runs unchanged.
   If that takes 15 s, a recovery starts, as for any refusal. A set with slots still starts one at once: a repeated initialization would give it those slots without their records.
2. The set alone cannot tell a new log from one that was rolled back to its start. `InitializeSet` carries that fact: the store sends it only until it has recorded
   the initialization, and records no move to the set before. So an election in an uninitialized log leaves `has_witnessed_log` false, and only a later initialization of version 4 without slots sets it.

| An empty log that must start a recovery | Why it does |
|---|---|
| It was lost, in this release or an earlier one | The store has recorded the initialization, and sends no other |
| A deposed leader of the store sends one late | The set then lacks a recorded move, or the source has logged a dropped position. By reading |
| The store was restored too | The restore starts a recovery for a set that cannot skip it. By reading |
| The set is one of the volume's first | Its initialization has slots |
| The set was revived | The revival sets `lost_after` |

Entries of released versions apply as before. `CheckLoss` is unchanged: a field in it would have needed a record of the initialization's order, since that can precede the check.

**Found by a second reader of step 1.** The 15 s kept running while no set awaited a check, as when the set had no leader. The next refusal then started a recovery at once, even that of a later confirmation.
The timeout now restarts. A set that is confirmed together with the new one only waits, since no round ends a wait before all have been checked. That is by reading.
The test of a lost log also found that [its recovery does not end](bug-recovery-of-dropped-initialization.md).

**Cost.** If the initialization cannot finish, the recovery starts up to 15 s later, and sets that were confirmed at the same time wait that long.
A set that an earlier release has initialized still needs a recovery until it has logged a command of this one.

**Tests.** `confirmation-of-new-set` fails without step 1, `confirmation-of-empty-log` without step 2, and `check-after-outage-of-new-set` without the restart of the timeout.
`drain-during-check-of-new-set` and `failover-during-check-of-new-set` interrupt the wait. `confirmation-drops-whole-log` and `UninitializedSetTest` require the recoveries that must remain.

**A wrong suspicion.** Seed 9 of `confirmation-drops-chunks` and of `recovery-beside-failovers` fails with and without this fix, as if a loss were missed.
The overwrite adds no entry to the log of the restored set there, so none of it is lost. Both scenarios assume that the hash puts a chunk on that set.
