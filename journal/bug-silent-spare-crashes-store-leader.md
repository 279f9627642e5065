# The store's leader crashed when a heartbeat expired during a plan

- **Found by:** A model that tested the operator's tools independently.
- **How it showed:** SIGSEGV in `check_spare_capacity`, 5 s after a spare stopped.
- **Cause:** `ServerMonitor` read the clock in each query. Every planner assumes that two queries agree.
- **Fix:** The monitor reads the clock only at a heartbeat, a request, a pass and every 500 ms, so never inside a plan.
- **Cost and limits:** Metrics and moves can see a failure 500 ms later.
- **Tests:** `silent-spare-crashes-store-leader`, `PlanningTest.HeartbeatExpiresOnlyWhenTheMonitorReadsTheClock`.
