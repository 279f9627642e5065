# A new leader ignored the pause and the rate limit of its move

Found by a model that tested the administration commands independently: `operator/pause-lost-at-failover`.

**Cause.** Both settings were in the leader's memory, and started as off.

**Fix.** A new leader copies nothing until the controller has repeated the order. It still finishes a handoff by itself.

**Cost.** After a failover of its source, a copy waits while the configuration store is down.

**Tests.** The script, and the scenario `pause-across-failover`.
