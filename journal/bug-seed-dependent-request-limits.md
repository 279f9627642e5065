# Two scenarios exceeded their limits at some seeds

**Found by** a model that ran the directed scenarios with seeds 1 to 105. CTest runs seeds 1 to 5. Both limits count work, and neither failure gave a wrong answer. The limits are unchanged.

## Renames onto one name deadlocked for 250 ms (W3)

**How it showed.** `renames-onto-one-name` took 9.04 to 9.7 log entries for each operation at 11 of 105 seeds, with a limit of 9.

**Wrong guess.** The limit was taken to lie inside the normal spread, and CTest accepted seed 4 for a while. A trace of the replies showed 97 recoveries of transactions in a run without faults, and no progress for 250 ms at a time.

**Cause.** The first attempt at renaming a new file locks its inode with the source's intent, which saves the request for the change time. In a batch of the `ReplacementBatcher`, the next rename drops the link of that inode.
Its prepare waited for the lock, and mostly yielded. The renames behind a refused one stay queued until the batch ends, with their locks, so an older prepare waited for them and they for it. Only the grace period ended that.

| Option | Verdict |
|---|---|
| No lock for a rename that may replace | On paper: one more request for each publish |
| One such rename in a batch | On paper: three serial commits for each rename |
| Let the link drop share the lock | On paper: the inode could be freed under an intent |
| **Refuse such a rename if its name has a queue** | Its client repeats it without the lock, as it already does for a target on another set |

**Cost.** A refusal, a resolution, a second prepare and an update of the change time, only while other renames onto the name are queued. The rate of real clients was not measured.

**Test.** The scenario passes seeds 1 to 105, and now fails on any recovery of a transaction without faults.

## A heartbeat aimed at a round that it could not reach (W2)

**How it showed.** `heartbeat-of-open-files` counted 158 to 162 heartbeats in 100 s at 15 of 105 seeds, with a limit of 150.

**Cause.** The simulator's clocks drift by up to 4.7% each. If the proxy's period is longer than the client's, the watches fall due before its round. The reply then names a round that is a few milliseconds away.
The client sent another heartbeat to align itself, which missed that round, and then a third.

**Fix.** The client skips the aligning heartbeat if the round is nearer than its lead. No renewal is later than its watches require. Waiting for the round was rejected: it would spend the time that a renewal keeps for a failover.

**Test.** The scenario passes seeds 1 to 105.
