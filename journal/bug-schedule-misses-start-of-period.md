# A schedule missed the start of a period

Found by a model that tested release 0.4.0 independently: `schedule-misses-start-of-period`. An hourly schedule that was turned on just before the hour took its next snapshot 5 minutes late.

**Cause.** A schedule waited for a twelfth of its period, in the home's uptime, after its latest snapshot. That limit is meant for clocks that jump back and forth.

**Fix.** From command version 4 on, a later period gets its snapshot at once, and only a return to an earlier period waits.

**Rejected.** Applying the limit only if the clock and the uptime have advanced differently, as the finder proposed. That is also so after an outage of the home, which would still delay the snapshot.

**Cost.** A clock that keeps jumping between periods can take 24 snapshots in one period, not 12.
