# A handoff blocked a confirmed set without an end

Covers `handoff-blocks-confirmed-set` and its variant `.power-loss`. A model that tested [confirmations without a recovery](bug-lossless-confirmation-starts-recovery.md) independently found this regression.
A confirmed set served nothing while one member of the destination of its handoff was down. After a power loss during a rebalance, that stopped the whole volume.

**Cause.** The set refused its check during `MOVE_PHASE_HANDED_OFF`, since only the destination knows whether a dropped entry has cancelled the move.
That phase ends only when all voters of the destination have the slots.

**Fix.** The destination records such a loss at its takeover, so the check now waits only for that. If every set answers, and one refuses the check for 15 s for any reason,
a recovery starts. A set that does not answer starts none, since the recovery would wait for it too.

**Cost.** A handoff that cannot be delivered within that time, as to a full destination, evicts all clients although nothing may be lost.

**Tests.** The two fault tests, and the scenario `check-with-undelivered-handoff` for the timeout.
