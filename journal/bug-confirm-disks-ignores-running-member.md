# `confirm-disks` confirmed a set whose members all ran

- **Found by:** A model that tested the operator's tools independently.
- **How it showed:** The status listed three live members, one of them cut off from the command.
- **Cause:** A member counted as running only if it answered the command.
- **Fix:** A member whose heartbeats reach the store counts too.
- **Cost and limits:** Such a member must be stopped or reconnected first. Without the store, only answers count.
- **Tests:** `confirm-disks-ignores-running-member`.
