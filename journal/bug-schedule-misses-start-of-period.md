# `schedule-misses-start-of-period` (open)

Found by a model that tested release 0.4.0 independently. An hourly schedule is turned on 40 s before the hour. It takes no snapshot at the start of that hour, but about
5 minutes later. For `daily` the delay is up to 2 hours, and for `weekly` up to 14. With --control, the schedule is minutely. The servers' clocks are set to 10:59:10, and
do not jump.

**Promise:** docs/snapshots.md: `--keep` "Takes a snapshot at the start of each period, in UTC".

**Trigger:** `shoal project set --keep` in the last twelfth of a period, or the return of the home at that time.

**Cause, from reading:** run_schedule (src/state/history/snapshot_catalog.cc) waits for period / kMaxSnapshotsPerPeriod of uptime after the latest snapshot. That limit is
meant for clocks that jump back and forth, but applies without any jump.

**Proposed fix:** apply the limit only if the clock's advance since the latest snapshot differs from the advance of the uptime.

**Same mistake:** none found.

**Repeated:** 3 of 3, control 0 of 2.

**State.** No fix has been tried. The script is the test, and is expected to fail.
