# A damaged MANIFEST rolled the index back, and the scrub missed damaged filters

Found by a model that tested the storage independently: `storage/damaged-manifest-rolls-back-index` (the second half of K88) and `storage/scrub-misses-damaged-filter`.

## The MANIFEST

**Symptom.** After one flipped bit, a follower rejoined a `healthy` set without the content of the files that its cleaner had moved.

**Cause.** RocksDB 7.8 takes a record that ends beyond the file for an interrupted write, and opens the state before it. The start checked only that the log
continues the index. That suffices until a cleaning pass frees space to which the earlier state points.

**Fix.** Each pass puts its number into the index, flushes it, and saves the number in the superblock before it frees anything. An index with a lower number is damaged.
The superblock keeps the number of each generation, because a start retries a damaged one.

**Rejected.** Requiring a file for each segment with live bytes misses punched holes. It would also turn one lost segment, which peers repair blob by blob, into the loss of a replica.

**Cost.** Two syncs in the log's queue for each pass, a superblock field and an index key.

**Open.** A segment that something else has removed is noticed only by a read or the scrub. The hang after a write stall in K88 was not examined.

## The filter

**Symptom.** `fsck --scrub` was clean with a damaged table on two members. After a reboot both discarded their indexes.

**Cause.** `VerifySstFileChecksum` reads only the top level of a partitioned filter.

**Fix.** The verification opens the table with the index's options, pinned partitions and an empty cache. A checksum of the whole file would not cover existing tables.

**Tests.** The scripts, and `LocalEngineTest.AnIndexFromBeforeACleaningPassCountsAsDamaged` and `VerificationCoversEveryBlockOfATable`.
