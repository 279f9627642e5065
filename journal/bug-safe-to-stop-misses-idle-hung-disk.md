# `safe-to-stop` counted the hung disk of an idle set

- **Found by:** A model that reviewed the fix for stalled members.
- **How it showed:** With one follower's file system frozen, the stop of the other follower was approved.
- **Cause:** The check compared the members with the end of the log, which an idle set does not extend.
- **Fix:** It first has the leader commit an empty entry. A member counts only if the leader then reports that it has the entry: a first version counted all if the leader resigned or did not answer.
- **Cost and limits:** One commit for each affected group and check.
- **Tests:** `safe-to-stop-misses-idle-hung-disk`, `safe-to-stop-approves-after-leader-resigns`.
