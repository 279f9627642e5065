# A member that wrote no log counted as working

- **Found by:** A model that tested the storage engine independently.
- **How it showed:** `status --check` and `safe-to-stop` succeeded while a follower's disk was full. The approved stop halted the set.
- **Cause:** Both required only answers to heartbeats, which never wait for a disk.
- **Fix:** `safe-to-stop` waits up to 2 s for each remaining voter to acknowledge the leader's last entry. The store compares the leader's heartbeats:
  a voter that lacks entries and has no space, or acknowledges none for 5 s, makes the set `degraded`, or `unavailable` without a majority.
- **Cost and limits:** Open: neither sees a hung disk in a group that has appended nothing since. The check is skipped if the leader does not answer.
  The store's own health, `replace-server` and automatic replacement do not use this evidence.
- **Tests:** `safe-to-stop-counts-stalled-member`, `PlanningTest.HealthRequiresThatMembersAcknowledgeEntries`, `GroupToleranceTest.MemberWithAStalledLogIsUnavailable`.
