# A missing manifest prevented every start

Found by a model that tested the storage engine independently: `damaged-index-never-rebuilt`. With a flipped bit in `CURRENT`, the server exited at each start.

**Cause.** A missing file of the index counted as an I/O error, after which no generation is replaced.

**Fix.** It counts as corruption. So does a missing `CURRENT`, for which RocksDB created a new database, whose next opening deletes the old tables. There is no cost.

**Tests.** `RestartsEmptyIfCurrentNamesAMissingManifest`, `KeepsTheTablesIfCurrentIsMissing`.
