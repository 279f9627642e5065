# A confirmation that has lost nothing stops the volume

**Open.** Covers the recovery of K64, and `lossless-confirmation-evicts-clients`. A model that studied the causes of the server bugs found it.
One host that stays down after a power loss needs `confirm-disks`. Every confirmation then evicts all clients and scans the stopped volume.

**Cause.** A confirmed set may have dropped its half of a rename or a move. Only large writes leave evidence on other sets, so nothing can show that none was dropped.

**Design, which has not been built or run.** [lossless-confirmation.patch](lossless-confirmation.patch) has its code, which has never been compiled.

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
| The dropped entries are of an earlier release | The log of S ends before command version 4, which always starts a recovery |

Without a loss, the elected log holds every committed entry, so no position is later and no recovery starts.
A high-water mark beyond the elected log also starts one. So does an election during a recovery, or of a set that is not yet initialized.

| Rejected, by reasoning | Why |
|---|---|
| Extend the witnessed clocks to transactions and handoffs | Decision records, attachments, widenings and the freeing of chunks also depend on other sets, and each omission is a silent loss |
| Compare clocks instead of log positions | A deposed leader's uncommitted commands can have later clocks than the entries that were dropped |
| Compare with the greatest clock of any request | Sets that kept running always exceed it |
| Check once, and refuse nothing | A paused client can afterwards commit a rename whose intent was dropped |
| Evict all clients, and skip only the scans | It ends every job of the site |

The scenarios `confirmation-drops-*` require a recovery after each kind of loss, and so guard any fix. The patch adds three more, which compile:
a paused client's late commit, a dropped local change, and random changes of several clients. Without the fix, the first two fail because a recovery starts.

**Before it lands.** Disable `ObservedPositions::prepare_attempt` once, to see those scenarios fail. Every request and reply grows by a position or more, so check the tests that count bytes.
One gap is known: a leader that learned of a dropped handoff, and lost its leadership before its next command, keeps the redirect until the move is repeated. Its requests for those slots then wait.
