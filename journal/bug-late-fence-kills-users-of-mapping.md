# A dead mount's fence raises SIGBUS long after its death (open)

Found by a model that ran the promise checker's full plan. It is a case of the [cost of reporting lost stores](bug-fence-loses-sqlite-commit.md).

**Symptom.** A mount got `SIGBUS` 65 s after another was killed, 1 s into its shutdown. It had loaded from the file all that time.

**Cause.** The file's words are in two pages 1 MiB apart. For those 65 s every access was to the second. The first read of the first page started 0.1 s before the failed page faults.
The inode records exactly one fence, of a lease whose last request dates from the kill. So no live mount was fenced, failovers did not delay the fence,
and no load used a page of the dead holder.

**Not fixed.** The servers cannot know whether the holder had modified a page. A fence after 12 s without a conflict would only raise `SIGBUS` earlier,
and lose the stores of a holder that returns.

**Test.** `caches/late-fence-kills-users-of-mapping`, an expected failure. The checker still allows this `SIGBUS` for only 45 s, because the promises allow none.
