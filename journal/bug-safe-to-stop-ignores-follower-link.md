# `safe-to-stop` approved a leader whose followers could not reach each other

- **Found by:** A model that tested the operator's tools independently.
- **How it showed:** The set, or the store, had no leader after the approved stop.
- **Cause:** Only the links to the administrator and to the leader were checked.
- **Fix:** Each remaining member calls the others (`probe_links`). Only members that all reach each other count. A change of the store's members has the same check.
- **Cost and limits:** A link that fails in one direction refuses the stop too. Open: `replace-server` and `remove-server` probe no links, and links to departing members are not probed.
- **Tests:** `safe-to-stop-ignores-follower-link` and its variant `store`, `GroupToleranceTest.RemainingMembersNeedALinkInBothDirections`.
