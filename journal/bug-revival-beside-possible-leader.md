# `revive-set` accepted a set that could elect a leader

**Found by** a model that tested durability independently.

**How it showed.** In `durability/revival-beside-possible-leader` the plan revoked one of two intact replicas.

**Cause.** While one voter replaces another, the two that stay are a quorum. The check required three of four.

**Fix.** Heartbeats carry the swap, and the check counts with the election's own `Ballot`.

**Cost.** None.

**Tests.** That script.
