# One failed read kept a segment's garbage

Found by a model that read the storage code. After a transient error, a segment's garbage counted as examined until that segment changed.

**Fix.** Failed segments are tried again after 60 passes. After a restart within that time, only an urgent pass or a change does so.

**Test.** `EngineDamageTest.FreesTheGarbageOfASegmentThatIsReadableAgain`.

## The other leads from that reading

| Lead | Verdict |
|---|---|
| Any read error marks a blob as damaged | Fixed; see bug-rebuild-stores-zeros.md |
| Three damaged indexes elect an empty leader | Fixed; see bug-lost-log-elected.md |
| `mkdir` of an existing name on a full set gives `ENOSPC` | Fixed: `run_insertion` looks the name up after that refusal |
| A kill during a rebuild that has filled the disk prevents every start | Refuted by reading: a rebuild refuses batches below 3/8 of the reserve, and a start releases the ballast before it opens the index |
| A rebuild moves inline blobs to packs | A limit: with `capacity`, that member counts up to 256 bytes more for each, and `df` shows it |
| A handover ignores the successor's applied index | A limit: it can only delay calls, and a run with 1 million missed entries showed no stall |
| `EIO` from `sync_file_range` aborts in RocksDB | A limit: the server must stop after a failed sync anyway, and restarts normally |
| Each repaired blob takes a pack outside the space check | Open, not reproduced |
| A repair asks a silent peer first | Open, not reproduced |
| A leader whose large packets are dropped never hands over | Fixed; see bug-leader-with-wrong-mtu.md |
