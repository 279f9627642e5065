# A recovery named a missing set too late, and for too long

Found by a model that tested recoveries independently. The simulator had shown the second bug at seeds 17 and 89 of `revival-after-unrecorded-move` (K111, W1).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A set failed during the scan, and calls waited 85 s instead of 25 s | Only the orders between the scans noticed a silent set | A task pings all sets beside the scans, and repeats the order while one is missing | `set-lost-during-scan-is-named-late` |
| Calls failed with "start or revive it" after that set had returned | A leader repeats the id of its last order, which is up to 5 s old, or older without the store | A client fails only if its own ping of that set fails | `returned-set-is-reported-missing` |

A faster order after the set's return would only shorten the window, and would not cover an outage of the store. Ending the scan at the first silence would lose its progress.

**Costs.** One ping of each set every second during a recovery. A call fails up to 2 s later while a set is missing.
