# Removals stopped a full set that had been revived and not repaired

**Found by** a model that tested the repair independently. A regression of bug-removal-before-repair.md.

**How it showed.** On a set whose index exceeded its free space, the disks were full after about 1,200 unlinks. All changes then timed out, and the repair failed.

**Cause.** The unlink of a last link may use the whole reserve, because its copy of the record is soon deleted, and waits only for records that are about to be freed. A retained file's copy stays until the repair.

**Fix.** Such an unlink is admitted like that of one of several links: it leaves half of the reserve. The repair needs no admission, so it can always run.

**Cost.** On such a set, the unlink can give `ENOSPC` until the repair. The README's row for a set that cannot compact its index says so.

**Test.** `storage/removals-stop-revived-set`. The original script required every unlink to succeed before the repair, which the space does not allow. The test repeats the refused ones after it.
