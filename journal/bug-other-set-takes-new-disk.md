# Another set took a member's new disk

**Found by** a model that tested the operator's tools independently: `other-set-takes-new-disk`. The server's own set stayed degraded, and the status listed the server in both sets.

**Cause.** `choose_spare` offered every empty disk, and the controller serves the sets in the order of their ids.

**Fix.** A disk is left to the set that lists its server by name, also while that set has no leader and needs it for a revival. If it is too small for that set, or in a
domain that the set uses, another set may take it. `replace-server` and `remove-server` then address the set that has the current disk.

**Cost.** A revival cannot take the new disk of another set's member. It needs another spare.
