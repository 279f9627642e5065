# The index filled the disk of a full set

A model that tested the storage layer independently found `removals-on-full-set-fill-disk`, `index-compaction-stops-set` and
`shared-file-system-overfills`. In each, ext4 ran out of space, and the set committed nothing while it showed `healthy`.

| Cause | Fix |
|---|---|
| Nothing reserved space for compactions, or for the records that removals write | The index counts twice, less the output of running compactions |
| Tables were larger than a small disk's reserve | They are at most 1/16 of it |
| The disk was measured once a second, and writes in flight could take all free space | It is also measured after a log of 1/32 of the free space, and at most 1/16 is in flight |
| A stalled write reports `ENOSPC` as `Incomplete`, which ended the server | It is repeated. No test reaches this |

That passed the three scripts, but not the new `removed-index-space-returns`: after 4,768 files with a 16,000-byte attribute were removed, none fit again.
Their tombstones were too few to cause a flush or a compaction, so an engine that is short of space now starts both. And each unlink
rewrites its inode faster than compactions drop the old value, which took the headroom. Writes now wait at 1/16 of the disk in pending compactions.

Cost: a disk holds half as much index as before. Tests: the four fault tests, and `EngineSpaceTest.MeasuresASharedDiskAsTheLogGrows`.
In one run with the full reserve of 1 GiB, on ext4 disks of 17 GB with 2.2 GB free, 9,776 of 9,903 files with a 60,000-byte attribute fit again.

| Row | Verdict |
|---|---|
| K22, reuse | Fixed as far as measured: compactions no longer hide space. In one run on ext4, 10,094 of 10,283 removed 4 KiB files fit again |
| K22, a chunk on a full set | A limit: a chunk's slot decides its set |
| K25 | [Fixed](bug-other-program-takes-ballast.md) |
| K26 | A limit, now of at most 1/16 of the reserve. In one run, commits paused for at most 0.5 s once the other program's files were removed. RocksDB retries every 5 s |
