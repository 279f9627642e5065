# A reserved spare was made a member

- **Found by:** A model that tested the operator's tools independently.
- **How it showed:** `remove-server` gave a set a second reserved voter, and the reserved stops halted it.
- **Cause:** The planners did not know of reservations.
- **Fix:** `add-servers`, `replace-server` and `remove-server` ask the unassigned servers, and refuse a plan with a reserved one. The second check of `safe-to-stop` reads a new status.
- **Cost and limits:** A hung spare delays these commands by about 3 s. A whole `safe-to-stop` could at first still run between the question and the commit; it now waits for the changes in progress. Automatic replacement and `revive-set` do not ask.
- **Tests:** `reserved-spare-becomes-member`, `spare-reserved-during-replacement`, and `relayed-spare-loses-reservation` with its variant `one-way`: a spare that sends heartbeats but does not answer counts as reserved.
- **Failed attempts:** Counting every silent spare refused valid replacements in four scenarios. Waiting until such a spare counts as down did so in two.
