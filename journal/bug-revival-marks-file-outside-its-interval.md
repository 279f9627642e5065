# A revival marks a file whose write has timed out before it (open)

**Found by** one repetition of `features-break-promises.recovery` under load. The audit's read of one stream gave `EIO` as a suspect file, although the stream's calls overlapped no revival.
That record was lost. Its client was the mount with a `request_timeout` of 5 s.

**Cause.** With 21 to 30 such writers and only large files, 3 of 7 runs showed it, for 6 files, in a build that printed the evidence of each mark. Each had an append beyond its first MiB
that had timed out during the preceding confirmation, and `append_pending` in its inode. A leader fences such an append 10 to 12 s after it first sees it, and a new leader starts that period again.
The revival stopped the set before then, so the recovery found an unfinished write, which is one of its [documented conditions](../docs/recovery.md#suspect-files).

**Why the mark is needed.** The survivor has the same inode if the write went on, and the entry that finished and acknowledged it is lost. The file then lacks confirmed data.
The survivor cannot prove that it lacks no entry, and no server learns of a client's timeout. So no fix was built: this is the marking of intact files (K95).

**The checker was wrong** in taking the return of a timed-out write for its end. Such a write beyond the first MiB now lasts until 30 s after the faults that it overlapped.
Every other suspect file must still overlap a revival, and the test has no marker any more.

**Wrong guess.** The stream did not end "just before" the set failed: its calls had ended up to 8 s before the revival's first fault.

**Test.** `revival-marks-file-after-timed-out-write` forces an unfinished write, and is expected to fail.
