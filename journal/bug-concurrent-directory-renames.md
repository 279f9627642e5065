# Concurrent directory renames return before getcwd follows (open)

Found by a model that tested histories independently: `history/concurrent-renames-leave-getcwd-stale`, which also shows K51 and K117.
With 64 renames on two mounts, 62 returned before the working directory had moved, and the longest took 15 s.

**Cause.** A rename between directories holds its kernel's rename mutex while it waits for the other mounts, and their moves need their own mutex.
Two such renames wait for each other until the announcement's timeout of 1 s, and the others queue behind them.

**Attempts.** Following every announcement, and acknowledging early for directories without a working directory, did not change the result.
Once both renames have committed, one must return first, so a fix has to order them before the commit. The loser must release its mutex through
`ESTALE`, which uses up the kernel's only retry. That is not built.

`..` stays right throughout. **Test.** The script, as an expected failure.
