# A confirmation that had lost nothing stopped the volume

Covers the recovery of K64, and `lossless-confirmation-evicts-clients` with its variant `.restore`. A model that studied the causes of the server bugs found it.
One host that stays down after a power loss needs `confirm-disks`. Every confirmation then evicted all clients and scanned the stopped volume.

**Cause.** A confirmed set may have dropped its half of a rename or a move. Only large writes left evidence on other sets, so nothing could show that none was dropped.

**Fix.** Nothing that depends on a log entry is logged by another set before the position of that entry.

1. Every reply names the log position of its set. A router attaches each position to its requests until another set has logged it.
2. A leader adds its own position and those that it receives, and logs them no later than its next command. A handoff copies them.
3. After an uncertain election, every set logs where the winner's log ended, and compares. A later position of an earlier term starts a recovery.
4. Otherwise the set serves again. A client that presents such a position later is evicted alone.

| A command on set T depends on a dropped entry of set S | Why it is found or refused |
|---|---|
| T logged it before its check | Its sender carried the position of S, or another set had logged that before |
| That other set has dropped it too | The sender then carried that set's position. All waiting sets are checked together |
| That other set was revived, or had a recovery | S lacks the end of that recovery, which is evidence |
| That other set was drained | Its handoffs copied the position. A set without slots acknowledges none |
| It reaches T after the check | T refuses the request. T's leader discards such a reply |
| T is added after the check | Its first handoff brings the log ends |
| T was the source of a move to S, and was removed | S lacks a move that the store has recorded |
| S has a handoff to T, and has dropped its cancellation | S must deliver it before its check passes. T then records a loss of those slots, which the second round finds |
| The dropped entries are of an earlier release | The log of S ends before command version 4, which always starts a recovery |

Without a loss, the elected log holds every committed entry, so no position is later and no recovery starts.
A high-water mark beyond the elected log also starts one. So does an election during a recovery, or of an [uninitialized set](bug-confirmation-of-new-set.md) that has slots or was revived.
The recovery itself is unchanged: it marks files by the witnessed clocks. A request that reports such a clock also carries that set's position.

| Rejected, by reasoning | Why |
|---|---|
| Extend the witnessed clocks to transactions and handoffs | Decision records, attachments, widenings and the freeing of chunks also depend on other sets, and each omission is a silent loss |
| Compare clocks instead of log positions | A deposed leader's uncommitted commands can have later clocks than the entries that were dropped |
| Compare with the greatest clock of any request | Sets that kept running always exceed it |
| Check once, and refuse nothing | A paused client can afterwards commit a rename whose intent was dropped |
| Evict all clients, and skip only the scans | It ends every job of the site |

| Mistake of the first draft, found by reading | Correction |
|---|---|
| The round that found evidence also ended the wait, so a late handoff could be found after S had forgotten its election | Two rounds check, and a third ends the wait |
| The sets would have refused the rebalancer's router for the store leader's whole term, once it had seen a dropped entry | It keeps no positions. The store's records of moves are its evidence |
| A leader's last replies could pair a later term with its own index | The term is fixed when the leadership starts |
| Locks expired while the set refused their renewals. `lock-during-delayed-check` failed on 15 of 20 seeds | The leader is [suspended](bug-wait-for-loss-check-expires-holders.md) |

**A wrong suspicion.** The test once printed "round 6 gave True", which could have meant wrong bytes. It compared the read's result with the content, and that result was `ESHUTDOWN`:
with a message that tells the two apart, 4 of 4 runs before the fix gave that error in the read of round 6.

**Costs.** Every request and reply grows by a position or more, of about 10 bytes. A command writes one small record for each other set whose position has risen.
A confirmed set waits about 3 s for the leases of dropped entries, and until every other set has answered. Snapshots from its outage still give `ESTALE` in its slots.
Positions survive a revival, which therefore [starts a new range of terms](bug-confirmation-after-revival-starts-recovery.md).

**Open, by reading.** A leader that learned of a dropped handoff, and lost its leadership before its next command, keeps the redirect until the move is repeated. Its requests for those slots then wait.

**Tests.** The two fault tests. The scenarios `confirmation-drops-*` require a recovery after each kind of loss. `power-loss-without-recovery`, `confirmation-drops-local-change` and
`late-commit-of-dropped-intent` require that none starts, and `confirmation-drops-random-changes` a clean volume if none has. The simulator's random faults no longer accept a recovery after a consent.
`power-loss-two-return` and the variants `recovery` and `late-recovery` of `power-loss-marks-intact-files` request their recovery, since they check what it marks.
The tests of restored disks wait for the end of the check before they connect a client. The recovery now starts about 0.1 s later, and evicted that client in 2 of 4 runs of `confirmation-drops-overwrite.inode`.
