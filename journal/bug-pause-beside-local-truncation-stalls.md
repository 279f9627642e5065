# Calls stall after a pause of a mount that appends, truncates and maps (open)

**Found by** a model that tested the mount independently.

**How it showed.** One mount appended to 24 files, truncated them and loaded from their mappings. No other client used them. After a `SIGSTOP` of 3.2 s,
all three calls on a few files took 2, 4 or 6 s longer than the pause, and the append nearly always failed with `EBUSY`. The test does not check the content.

**Cause.** Unknown. The steps of 2 s suggest a lock cycle that `kGetattrTimeout` ends, but no trace was taken. One run on `7691dfe` stalled too.

**Not fixed.** No fix was tried.

**Test.** `mount/pause-beside-local-truncation-stalls`, an expected failure that stalled in 5 of 9 runs. Without the truncations it passed in 2 of 2.
