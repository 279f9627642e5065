# A removed set counted as missing

**Found by** the simulator, at one seed of `repeated-handoff-of-wide-entries`. A create failed with "the recovery of the volume waits for replica set 3" just after that set had returned.

**Cause.** A client pings the set that a recovery reports as missing, since the report can be outdated. The set finished its drain and was removed meanwhile, so the ping failed.

**Fix.** A removal counts as an answer. That seed then passed. Later changes have shifted its timing, so no test forces this race.
