# A removed server was forgotten during its erasure

- **Found by:** A model that tested the operator's tools independently.
- **How it showed:** It registered again, and `add-servers` without names added it.
- **Cause:** A server sends no heartbeats while it erases, and 5 s of silence counted as a stop.
- **Fix:** That rule applies only after the server has reported an empty disk. Until then its record lasts as long as that of a registered server. The heartbeats also continue during the erasure, which may outlast `replacement_delay`.
- **Cost and limits:** A server that is stopped before its erasure ends stays listed for `replacement_delay`.
- **Tests:** `removed-server-forgotten-while-erasing` and its variant `expired`, `PlanningTest.RemovedServerStaysRemovedDuringItsErasure`.
