# Mappings continued from a page that a fence had rolled back

Covers `clients3/fence-loses-sqlite-commit` and its variant `.killed`, found by a model that tested the clients independently.

**Symptom.** Two hosts used a SQLite database in WAL mode. After one mount was fenced, the other overwrote three committed transactions, and no statement failed.

**Cause.** SQLite never syncs its `-shm` mapping, and rebuilds it only if no process holds a lock on that file. A local crash ends all mappings and locks together.
A fence lost the stores, but kept the other mappings and all locks. The expiry of a holder's locks and a failed writeback had the same effect.

**Fix.** The attributes record each loss, with the timestamp of the losing lease's last logged request. A mount fails its fills if it has filled a page under a lease
that started by then, or under a lock while the file had been locked without a gap since then. The second rule covers a new connection beside an idle survivor, or beside the
dead holder's unexpired lock. A shared lock inherits the timestamp of the last conflict, because the survivor can exit between SQLite's `F_GETLK` and `F_SETLK`.
A program that starts after all others have ended is not affected, so SQLite recovers the WAL. A fenced holder that returns without a failed writeback withdraws the record.

**Rejected.** Expiring the survivors' locks would let a new connection recover while a survivor writes to the WAL. Zeroing the pages would destroy synced data.
Failing every lease that exists at the fence would kill the first process that restarts after a host's crash, since its fault causes the fence.

**Cost.** Survivors get `SIGBUS`, also if a dead holder had modified no page. The mount's fills of [the holder's pages](bug-late-fence-kills-users-of-mapping.md) fail until it has no descriptor of the file.

A holder that took its first lock after its last page request passed no loss on through that lock (K113). [That is fixed](bug-old-page-lease-loses-sqlite-commit.md).

**Tests.** `caches/fence-loses-sqlite-commit` and `.killed`, and the scenario `store-loss-after-fence`. The original script required the survivor's statement to succeed.
The test instead allows a failure, checks every answer, adds both kinds of new connection, and requires recovery.
`TheStoresOfAFencedMountAreRefusedAndReported` expected the fenced mapping to load the rolled-back page. It now expects `SIGBUS` there, and that content in a new mapping.
