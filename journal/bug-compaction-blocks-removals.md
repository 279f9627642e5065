# A compaction that did not fit stopped all removals

Found by a model that tested the administration independently: `upgrade-of-nearly-full-set-blocks-removals`. Release 0.2 keeps no headroom for the
index, so an upgraded disk can have less free space than one table. After 83 to 240 removals, every change timed out.

| Cause | Fix |
|---|---|
| Writes to the index waited for pending compactions, even for one that could not succeed | `CompactionControl` applies that limit, and does not wait while compactions fail |
| RocksDB repeats the failed compaction and starts no other, so overwritten values and level 0 grow | The newest tables that fit are merged each second |
| After one failed flush, RocksDB 7.8 never clears `is_db_stopped_`, so a compaction's soft error stops writes too | That error is discarded. For 30 s after it, a compaction starts only if its input fits |
| Each unlink copies its inode's record, and the copies can exceed the free space | While a member lacks its headroom, unlinks wait once the records of unlinked files take 1/4 of the reserve |

**Failed attempt.** Without the third fix, the original script passed, but the project's test failed in 4 of 4 runs.

**Cost.** Such a set removes 1/4 of its reserve in records every 9 s, and an unlink can wait 40 s after a restart. The original script therefore needs a
`request_timeout` of 60 s instead of 30 s. A repeated compaction fills the disk for 1 s in every 30, which can delay a flush by 5 s.

**Limit.** The index's own space returns only once that compaction fits. Remove files with content, or replace the server.

**Test.** `storage/index-larger-than-free-space`, which copies an index from a large disk instead of running release 0.2.
