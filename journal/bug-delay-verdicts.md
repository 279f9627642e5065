# Verdicts on the remaining delays

K34 is in [bug-fenced-live-writes.md](bug-fenced-live-writes.md), K45 in [bug-slow-loss-detection.md](bug-slow-loss-detection.md), and K44 and K47 in
[bug-failover-lease-waits.md](bug-failover-lease-waits.md). Each measurement below is one run with real processes on a loaded machine.

| Row | Verdict | Evidence |
|---|---|---|
| K28: a name that a failed set was deciding blocks, with its directory's listings | Limit | From reading. Only that set knows whether the rename happened, so any answer could show both names or neither. The guarantees list this wait |
| K30: waits of 57 to 104 s for a paused client during failovers and growth | [Fixed earlier](silent-holders.md) | A paused mount held 8 locks and 8 modified mappings during growth from one set to two, with a leader killed after 8 s. Readers waited 11.4 to 12.4 s, and lock waiters 15.5 s |
| K31: overload by 30,000 sessions on one set | Limit | Not run again. That is 2.5 times the clients of a whole volume, and no latency is promised under overload |
| K32: writes are not paced for a rebuild | Limit | Not run again. Clients are served, and a rebuild has no promised duration. The set has two copies until the burst ends |
| K33: slow leaders that stay | Limit | From reading: a slow leader still serves, and the bounds concern a killed or silent one. A leader that commits nothing [steps down](bug-leader-with-wrong-mtu.md) |
| K35: index reads block the event loop | Open for tombstones, otherwise a limit | The stall after a mass removal [has an expected failure](bug-idle-listing.md). The other reads are from reading only, and each delays the loop by one disk access |
| K46: a failover with 12,000 connections to one set takes 0.70 to 0.78 s | Open, not tried | The promise is 0.2 s. `scripts/scale.sh connections` runs the experiment. It has no fault test: the delay is the CPU time for 12,000 clients, so on a machine that runs other tests it measures their load |
| K65: handover was never run with real network faults | Verified | The leader handed over for `network` 1.6 s after a delay of 25 ms each way began, 1.6 s after 5% loss, and 1.8 s after a cap of 20 Mbit/s |
