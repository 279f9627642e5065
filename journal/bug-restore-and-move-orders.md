# Move orders of a former store blocked the rebalance

**Found by** a model that tested durability independently.

**How it showed.** In `durability/late-move-order-blocks-rebalance` (K10, fixed) a source ran an order that arrived after the restore. In
`durability/restore-brings-back-move` a backup's move to a removed set stayed recorded. `rebalance wait` timed out in both.

**Cause.** The restored store could not know whether an order was still in flight, so it kept the backup's moves and missed later ones.

**Fix.** Every set logs a fence on earlier epochs before it is asked for its running move. Only running moves are recorded.

**Cost.** One log entry for each set and restore.

**Tests.** The scenario `move-order-after-restore`, and both scripts.
