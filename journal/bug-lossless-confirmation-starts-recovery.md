# A confirmation that has lost nothing stops the volume

**Open.** Covers the recovery of K64, and `lossless-confirmation-evicts-clients`. A model that studied the causes of the server bugs found it.
One host that stays down after a power loss needs `confirm-disks`. Every confirmation then evicts all clients and scans the stopped volume.

**Cause.** A confirmed set may have dropped its half of a rename or a move. Only large writes leave evidence on other sets, so nothing can show that none was dropped.

**Design, which has not been built or run.**

1. Every reply names the log position of its set. A router attaches each position to its requests until another set has logged it.
2. A leader adds its own position and those that it receives, and logs them no later than its next command. A handoff copies them.
3. After an uncertain election, every set logs where the winner's log ended, and compares. A later position of an earlier term starts a recovery.
4. Otherwise the set serves again. A client that presents such a position later is evicted alone.

All waiting sets are checked together, since one may have dropped the evidence of another's loss. A missed move, a missed recovery and a log of an earlier release always start a recovery.

| Rejected, by reasoning | Why |
|---|---|
| Extend the witnessed clocks to transactions and handoffs | Decision records, attachments, widenings and the freeing of chunks also depend on other sets, and each omission is a silent loss |
| Compare clocks instead of log positions | A deposed leader's uncommitted commands can have later clocks than the entries that were dropped |
| Compare with the greatest clock of any request | Sets that kept running always exceed it |
| Check once, and refuse nothing | A paused client can afterwards commit a rename whose intent was dropped |
| Evict all clients, and skip only the scans | It ends every job of the site |

The scenarios `confirmation-drops-*` require a recovery after each kind of loss, and so guard any fix.
