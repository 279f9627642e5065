# The cluster was healthy with unrepaired blobs or a stuck move (K20)

- **Found by:** A model that read the documentation.
- **How it showed:** `status --check` succeeded beside a `Damaged:` line or a warning about a move. K20 is fixed.
- **Cause:** The health used only the states of the members.
- **Fix:** Either makes the cluster `degraded`.
- **Cost and limits:** Damage counts only once the scrub has met it. The metric `shoal_cluster_sets` is unchanged.
- **Tests:** `StatusOutputTest.UnrepairedBlobOrStuckMoveDegradesHealth`.
