# A schedule displaced exact snapshots with stale ones

**Found by** a model that tested recoveries independently, by reading.

**How it showed.** A set was down for more periods than `--keep` counts, and was revived. Every remaining scheduled snapshot gave `ESTALE` in its slots.

**Cause.** A snapshot counted once its epoch had ended at the home. Nothing showed that the other sets could serve it.

**Fix.** A new scheduled snapshot is unverified. After each tick the home asks every set, which logs a command after that epoch and returns its retention. The home logs the result for all
scheduled snapshots, so one that a revival has made stale stops counting too. A schedule keeps its latest N snapshots and its latest N exact ones.

**Rejected.** Pausing the schedules, which the manual promises to continue. Expiring nothing during an outage, which has no bound.

**Costs.** Up to twice as many snapshots, and their history, from an outage until N later ones are exact. One request to each set for each 64 projects and period. A new command and a new field, in command version 4.

**Not covered.** A survivor that was down for more than N periods while its set served. Those snapshots were exact when they displaced the earlier ones.

**Test.** The scenario `schedule-during-outage`.
