# A drained set without a leader could not be removed

- **Found by:** A model that tested the operator's tools independently.
- **How it showed:** `drain-set` never finished after the servers of a set without slots were reinstalled.
- **Cause:** Only the set itself could confirm that it owned no slot.
- **Fix:** For a set without a leader, the controller asks the other sets, and removes it if they report that they own every slot.
- **Cost and limits:** That needs an answer from every set.
- **Tests:** `empty-set-cannot-be-removed`.
