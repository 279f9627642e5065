# During a partition between sets, a directory's `st_nlink` missed a rename

A model that tested the core independently found it with `stat-misses-rename-between-partitioned-sets`.

**Cause.** `stat` passes an intent whose decision cannot be fetched, so that paths through the directory keep working. It adjusted the times for that intent,
but reported the old number of subdirectories.

**Fix.** While such an intent may add or remove a subdirectory, `st_nlink` is 1, which means unknown, as for a wide directory. Waiting instead would block
every path through the directory for the whole outage.

**Test.** The script. It accepted only 2 or an error; it now also accepts 1 during the partition, and still fails on the old count.
