# `confirm-disks` succeeded for two of four voters

- **Found by:** A model that tested the operator's tools independently.
- **How it showed:** Exit code 0, while the store stayed down.
- **Cause:** Half of the voters counted as a quorum even if no voter was being replaced.
- **Fix:** The command uses Raft's rule: a majority without the incoming voter, and one without the outgoing voter.
- **Cost and limits:** None.
- **Tests:** `confirm-disks-even-store`.
