# Wrong clocks in a revival misled a purge

**Found by** a model that tested recoveries independently, in [the refusal of a purge](bug-purge-trusts-incomplete-access-times.md). With two replacement servers 40 days behind,
`--not-accessed-for 30d --delete` removed a file that had just been read. With both a year ahead, it was refused for 394 days.

**Cause.** The set recorded the loss with its own file time, which nothing compared or corrected. The record of an upgrade was the same, and a handoff spread it.

**Fix.** A set records a loss without a time, as the greatest value, which a handoff passes on. A purge first compares the clocks of all sets, and checks that its host is not ahead of them.
Only then does it make each set lower a record that lies in the future to the current time.

**Rejected.** A record on every set, or the store's time in the recovery: the first fails in a volume of one set, the second has no message in an upgrade, and neither corrects a future time.

**Cost.** The refusal counts from the first purge after the loss, not from the loss. A host that is over a minute ahead cannot be the first. A purge sends each set one more request.

**Not covered.** All sets and the purge's host are behind alike during a purge. Reads of that time get old access times too.

**Test.** `wrong-clock-in-revival-misleads-purge`, and its variants `ahead` and `alone`.

**Open.** A model that tested this fix independently found `upgraded-empty-set-restarts-purge-refusal`, which is expected to fail. A purge dates the loss only on the owners of slots,
so a set that had none at the upgrade keeps its undated loss, and the refusal starts again when it gets some. No fix was built. Such a set could record no loss,
but a handoff that 0.4.0 began would then bring slots without one.
