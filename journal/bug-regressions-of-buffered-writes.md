# The fixes of buffered writes broke stat, short counts and renames

A model that tested those fixes independently found these regressions, the last two by reading. Each script is the test of its row.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `library-stat-misses-replaced-file` | `shoal_stat` of an atomically replaced name gave `st_nlink=0` or `-ENOENT` | While the client had any buffered write, it read the inode again by its id | It repeats the lookup if that inode has lost its last link |
| `write-behind-refuses-write-that-fits-in-part` | A call of several MiB gave `ENOSPC` or `EDQUOT` instead of a short count | The mount gathered the whole call, and sent it as one write if the queue declined it | It drops the gathered content then, and writes the call through by chunks |
| `survey-delays-write-during-outage` | A write beyond the first MiB waited 3 s for a silent set that it did not need | It waited for the survey of all sets | After 250 ms the client asks the sets of the write, and writes through if they answer before the survey |
| `library-directory-rename-skips-buffered-writes` | A client that died after the rename of a directory left an incomplete file in it | The rename drained only the renamed inode | The library drains all files before it renames a directory, as release 0.4.0 did |
| `library-fsync-reports-loss-after-rewrite` | After `shoal_close` had reported a loss, the `shoal_fsync` of a rewrite with `O_TRUNC` failed | The truncation left the error unreported | `shoal_fsync` omits a loss from before the open if the file has been emptied since |

**Rejected.** A shorter timeout for the survey alone would write through exactly the writes whose own set is down, which buffering should carry through a short outage.

**Costs.** A call that the queue declines is read from the caller's memory twice, and its chunks are written one after another.
A file does not know its parents, so the library's rename of a directory waits for an unrelated buffered file whose set is down.
A mount's rename of a directory waits for no buffered writes.
