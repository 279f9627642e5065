# A revived source stopped serving at a later failover

**Found by** a model that tested moves independently.

**How it showed.** In `durability/revived-source-stops-at-later-failover` a healthy set gave `ETIMEDOUT` while the destination of its move was down.

**Cause.** Only the leader's memory said that the ownership had been verified, so each new leader asked the destination again. And the store never cancelled such a move.

**Fix.** A log entry records the verification. The store cancels the move like any other, since the source obeys only after the verification.

Two related mistakes were found by reading. The leader's background tasks worked on slots whose ownership was unverified; their commands now wait, which has no test of its own.
And a revived source whose survivor had the handoff regarded the move as finished, and removed its copy; it now keeps waiting for the destination's voters.

**Cost.** One log entry for each revival. A source that is revived while the destination is down still serves nothing until that answers.

**Tests.** That script with its variant `reinstalled`, and the scenario `revival-of-waiting-source`.
