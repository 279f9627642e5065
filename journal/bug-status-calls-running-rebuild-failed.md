# The status called a running rebuild failed

**Found by** a model that tested recoveries independently. After three connect timeouts, [the warning](bug-failed-rebuild-is-only-logged.md) "cannot be rebuilt" stayed during the whole copy that succeeded.

**Cause.** Only the end of a successful copy reset the count of failures.

**Fix.** The error is omitted once the running attempt has received more than the failed one. A copy that keeps failing at the same point stays reported.

**Test.** `status-calls-running-rebuild-failed`.
