# A move under a rate limit never ended

Found by a model that tested release 0.4.0 independently: `limited-move-never-finishes`. Under `shoal rebalance limit 1MiB`, small files were rewritten ten times a second.
The rebalance of 4 MiB never ended, and its destination filled with versions that no file had.

**Cause.** A blob's key is its slot and a rising id, so each new blob was ahead of the scan's cursor, and the limited scan never left that slot. New inodes and entries could hold it likewise.

**Fix.** The limit applies to only as much data as the slots had when it began. `ScanBudget` measures their blobs ahead of the scan.
Once that many bytes have been sent, the scan skips the blobs with later ids. The change log has them all, and sends only those that still exist.
Each logged change also exempts one other scanned record from the limit, so that only as many records are limited as existed at the start.

**Failed.** Skipping every new blob from the start. Once clients had overwritten the files, the whole move ran at full speed, and `operator/revival-during-move` could not catch it.

**Rejected.** The set's used space as the budget includes other programs' files on a shared disk.
Exempting as many bytes as clients write is simpler, but overwrites of one file would then raise the rate of the whole copy when the set is busiest.
The scrub's rule, to stop at a slot's last key, would need a list of the skipped ranges, and does not bound a directory whose names are hashed.

**Cost.** Content beyond the budget is sent after the scan, at full speed. A limited move reads the keys of its blobs once more.

**Tests.** The script, and `Move.LimitedScanEndsAlthoughEachBatchIsFollowedByNewBlobsAndInodes`.
