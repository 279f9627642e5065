# A unanimous election accepted a log that lacked committed entries

Found by a model that tested durability independently: `two-damaged-logs-roll-back-set`, and the elections in `read-error-erases-set` and
`store-rollback-erases-set`. Two flipped bits and a lagging member lost 95 of 100 files. Three members that had started empty
elected a leader with `last_index=0`, and deleted their old generations. The status was `healthy`.

**Cause.** A unanimous election compares all logs, which proves nothing once a quorum has lost entries.

**Fix.** A member that knows of a loss saves a bound on what it had acknowledged: its host mark, or no bound without one. Its vote says
whether the candidate reaches that bound. The election fails if the members whose bound it misses form a quorum, or if a high-water mark names a later
committed entry. `revive-set` accepts such a set, and skips the lost inode numbers. Complete copies of all directories still continue.
A mark's committed index now belongs to its term, so that the history before a revival cannot block later elections.

**Failed attempt.** At first a member kept the store's mark of itself private, and another candidate won with an equally old log.

**Cost.** After a reboot, two damaged members need a revival even if the third has everything. A damaged payload still ends the log,
so a revival loses entries that could have been assembled from two disks.

**Tests.** `LostEntriesTest`, `HighWaterMarkTest`, and the scenario `revival-after-damage`.

## Every path that deletes or truncates a replica's data

| Path | Verdict |
|---|---|
| Release of a damaged generation | Needs a leader, and so the rule above |
| Freeing the segments after a damaged frame | Fixed: it waits for a leader. `KeepsTheSegmentsOfLostEntriesUntilTheLossIsCleared` |
| RocksDB's own cleanup | Fixed; see bug-missing-index-file.md |
| Erasure after a removal notice | Fixed: a group without a leader sends none. `GroupWithoutALeaderSendsNoRemovalNotice` |
| Erasure on the store's order | Fixed; see bug-store-rollback.md |
| Truncation by a leader | Stops at a committed entry, and marks the member as diverged |
| Installing a checkpoint | Fixed; see bug-rebuild-stores-zeros.md and bug-copy-decides-dispute.md |
| Freeing dead blobs | Follows an index flush and all earlier reads. After a transient error it keeps garbage, and loses nothing |

## Known rows

| Row | Verdict |
|---|---|
| K4, and the contradiction about two lost disks | Fixed |
| K5: a machine restored with its memory, or a confirmed old disk | A limit outside the fault model. Nothing on the host differs from a current one, so only a peer's mark can refute it. `restored-disk-confirmed` is an expected failure. A restore with memory has no test, because it needs a virtual machine |
| K6: no command extracts a diverged member's changes | A limit. The data is kept, and the conflict needs K5 first |
| K24: a member with a full disk discards its state after 10 minutes | A limit, since it needs two faulty members of one set. The other two hold that state, one of them offline. erasure.md has the alternatives |
| A server that cannot create its host mark has no proof after a restart | Fixed; see bug-server-without-host-mark.md |
