# What the index assumes of RocksDB 7.8.3

One flipped bit ended a scan early with the status OK (incomplete-scans.md). A model then read the source at the tag `v7.8.3`, and the
bug fixes in `HISTORY.md` from 7.9.0 to 11.13.0. That list was filtered by keywords, to skip the features that the index does not use:
the write-ahead log, transactions, merges, blob files, ingestion, `MultiGet`, timestamps and further column families.
Only the first row was tested; the others come from reading.

| Assumption | Evidence | Result |
|---|---|---|
| A scan with the status OK is complete | `MergingIterator::SkipNextDeleted` steps past a table's sentinel key, and drops an invalid iterator without reading its status. Fixed in 8.7.0 | **False.** With `ignore_range_deletions`, `Version::AddIteratorsForLevel` gives the level no tombstone iterator, so it makes no sentinel |
| A compaction loses no key after a read error | The entry of 8.7.0 names compactions too, and a read option does not reach them. But in 7.8.3, `VersionSet::MakeInputIterator` passes no tombstone iterator | Holds. Read that function again before building with a release between 7.8 and 8.7 |
| A compaction checks its number of input keys | Added in 8.6.0. Flushes check theirs in 7.8.3 (`flush_verify_memtable_count`) | Not available. A loss would affect one replica, which a comparison of digests finds |
| A successful `Flush` made the earlier writes durable | `DBImpl::WaitForFlushMemTables` returns the error after a hard error, a soft error that stops the background work, and a failed recovery | Holds |
| A failed flush neither reorders nor deletes tables | The fixes in 7.9.0 and 8.7.0 need concurrent flushes | Holds with `max_background_jobs = 2`. Do not raise it to 8 |
| A compaction keeps what a snapshot needs | The fix in 9.10.0 needs an ingested table | Holds |
| A lookup that may not block gives no false answer | `kBlockCacheTier` returned empty values until 9.1.0 | Not used: `get_cached` refuses in the file layer |
| Partitioned filters hide no key | The fix in 9.5.0 needs prefix filters and `SeekForPrev` | Holds |
| The database opens after a failed write of the `MANIFEST` | Until 9.5.0, the valid file could be deleted | Not established for 7.8.3. The failure is an error at the start of one replica, not a wrong answer |
| Writes resume after a stall, and closing during an error recovery is safe | Fixed in 8.7.0 and 8.9.0 | Not established. A hang or a crash of one replica is inside the fault model |
