# A restored store trusted the former members of a revived set

**Found by** a model that tested durability independently.

**How it showed.** In `durability/restore-adopts-revoked-members` the store recorded two former members as the set and erased its three present
ones: about 20 of 40 files were lost. In `durability/restore-drops-revival` the former members elected a leader and confirmed a write that was then lost.

**Cause.** The reconciler accepted any leader among the backup's members, and rebuilt each record without its revival.

**Fix.** The reconciler first fetches the latest layout that a running server has, and accepts only a leader that it lists. Heartbeats carry
the log's revival version, which the record keeps. A replica with a later revival than its set's record is neither revoked nor erased. A server
saves its revocation, which therefore survives a restart.

**Cost.** A few bytes in each heartbeat.

**Tests.** The scenarios `restore-beside-former-members` and `restore-after-revival`.

**K11** is narrowed, and the rest has no possible fix. Two former members that have never reached the store or the survivor see exactly what two members see
after a power loss, when they must serve. A lease from the store would silence them, but file I/O must work without the store.
`durability/isolated-former-members-confirm-writes` shows the lost write, and is expected to fail.
It restarts only the processes, after which the fault model requires two members to serve. With their host marks removed, as after the power-off that the procedure requires, it loses no write.

**K13** is a limit, from reading. Emptied configuration servers that list only each other are step 2 of a restore, so they must form a store. It has no volume,
publishes nothing, and refuses to create one while a live server holds another's data.

**Leads.** A restore recorded a move's destination as removed if all its servers ran on empty directories: it now waits (no test). A reconciling store can
report a version that was used before: it publishes no layout, and a revival starts a new generation, so that breaks no promise. A proxy's lease can outlast
the wait before a revival: the procedure has clients reconnect, and this was not tested.
