# A server could not start on a full XFS

Found by a model that tested the core independently: `server-cannot-start-on-full-xfs`. Release 0.4.0 has it.

**Symptom.** Another program had filled the disk. Each start then ended with `ENOSPC`, although 1.9 MiB of emergency ballast remained. The set served no reads, and no removal could free space.

**Cause.** Every start creates a log segment, and XFS needs about 176 KiB free to create a file. [Only the index's files](bug-xfs-full-disk-frees-no-space.md) used the ballast for that.

**Fix.** The index's retry is now `retry_with_ballast`. Every file without which a server cannot start or continue uses it.

| File | On a full disk |
|---|---|
| The first log segment of a start or a rebuild | Uses the ballast |
| The directory and the lock file of an index that replaces a damaged one | Use the ballast |
| The marker of a damaged index, without which the next start would not verify the index | Uses the ballast. No test |
| `local-state` of a configuration server that erases its data | Uses the ballast. No test |
| The superblock | Is overwritten in place |
| Later log segments | Unchanged: the active segment grows meanwhile |
| Packs | Unchanged: dead blocks are punched instead |
| A storage server's `local-state`, the owner file, the revocation list and dropped log entries | Unchanged: the failure is not fatal. Repeated attempts would take the ballast from the removals |

**Cost.** Each such start spends some ballast, which returns only when space is freed. A server whose ballast is exhausted still cannot start.

**Tests.** The script, and its variants `store` and `damaged-index`.

## Related bugs that stay open

None was attempted again, because none has a small safe fix.

| Row | Proposal | Why not |
|---|---|---|
| K75, `other-program-exhausts-ballast` | Rename the ballast into log segments | Freeing space also needs an index flush, whose files RocksDB creates itself. The other program would still win that race |
| K76 | Give lock renewals and directory times a part of the reserve | Beyond that part they would be refused, which ends the locks of live clients. No test has exhausted a ballast with them |
| K79, `splice-restarts-wait-for-space` | One deadline for each handle | A mount cannot tell the next part of a `splice` from the next call. A new call would get `ENOSPC` without its wait, for space that is about to return |
| K121 | Require `capacity` on a shared file system | Servers would have to detect each other, also across containers, and working installations would no longer start |
