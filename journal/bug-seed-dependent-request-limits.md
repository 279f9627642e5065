# Two scenarios exceed their limits at some seeds

**Found by** a model that ran the directed scenarios with seeds 1 to 105. CTest runs seeds 1 to 5. Both limits count work, and neither failure gives a wrong answer. The product and both scenarios are unchanged.

| Scenario | Failure | Cause |
|---|---|---|
| `heartbeat-of-open-files` (W2) | 158 to 162 heartbeats in 100 s, with a limit of 150 | The simulator's clocks drift by up to 4.7% each. At seed 18 the proxy's period lasts 50 ms longer than the client's. The watches then fall due before every second relay round, and one more heartbeat aligns the client again: 3 in 2.1 s. Real clocks differ by far less. Waiting for the round would spend the time that a renewal keeps for a failover |
| `renames-onto-one-name` (W3) | 9.04 to 9.7 log entries for each operation, with a limit of 9 | The limit lies inside the spread. Passing seeds take 8.2 to 8.3. In two failing seeds, 115 and 126 of the 288 renames met a conflict instead of about 100, and each conflict adds a prepare, a recovery and resolutions. Whether that share grows with the clients was not measured |

Any change of timing selects other seeds. Seed 4 of `renames-onto-one-name` now takes 2,641 entries, and 5 of seeds 1 to 30 fail, against 11 of 105 in 0.4.0. The limit stays.
CTest accepts that one failure, up to 2,899 entries, with `--known-failure`. No fix has been tried.
