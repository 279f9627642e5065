# The recovery of a set that has lost its initialization does not end

Open. A model found it with the simulator, while it tested the [confirmation of a new set](bug-confirmation-of-new-set.md), and saw it with and without that fix. It was not tried on real processes.
Two disks of a set are restored to a time before its first command, and confirmed. The recovery starts, as it must, and then repeats
"slots [0, 65536) are recorded for replica set 2 and claimed by sets []". The volume serves no client.

**Cause.** The store records the set as initialized, so it sends no `InitializeSet`. An uninitialized set adopts no missed move, so nobody claims its slots.

**Way out.** Restart the set's three members with empty data directories, and revive it. That repeats the initialization. `confirmation-drops-whole-log` checks it.

| Rejected, by reasoning | Why |
|---|---|
| Clear `is_initialized` with the election | Empty disks may then bootstrap the group again, and a drain removes the set without asking it |
| Send `InitializeSet` in every recovery | It may be right. But the check of a new set relies on no such request following the record, and that interaction was not tested |

**Test.** `recovery-of-dropped-initialization` is an expected failure, on 100 of 100 seeds.
