# An unavailable volume activated no alert

Found by a model that tested the operator's tools independently. In a stalled handoff or recovery, calls timed out, but no alert was active.

**Cause.** The only such alert counted sets without a leader, and no metric had the volume's health.

**Fix.** The gauge `shoal_cluster_unavailable`, and the critical alert `ShoalVolumeUnavailable`, which is silent while `ShoalSetUnavailable` names the cause.

**Tests.** `unavailable-volume-activates-no-alert`, and its variant `recovery`.
