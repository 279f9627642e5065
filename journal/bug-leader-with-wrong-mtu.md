# A leader with a wrong MTU stopped its set (K33)

**Found by** a model that tested durability independently.

**How it showed.** With the leader's large packets to both followers dropped, a publish timed out after 15 s, and the leader stayed.

**Cause.** Only heartbeats decided whether a leader keeps its majority. A handover needs a successor with the whole log, so it was impossible too.

**Fix.** A failed connection or a rejected append shows that entries were lost. If a majority then answers heartbeats for 2 s without receiving an entry,
the leader steps down. Its log is the longest, so it does not campaign for 5 s, or until another member leads. The successor was elected about 5 s after the fault.
A plain timeout on commits was rejected: slow disks, slow links and rebuilds would depose one leader after another.

**Cost.** If the followers cannot reach each other either, the set also serves no reads for those 5 s.

**Tests.** `leader-with-wrong-mtu-stops-set`, `ElectionTest.LeaderWhoseEntriesAreLostIsReplaced` and `LeaderWhoseEntriesAreDelayedStays`.

## Equally slow disks deposed a leader

`ElectionTest.SlowDisksEverywhereCauseNoElection` failed once an unrelated change had shifted its random numbers. The leader's wait was compared with the
age of writes that its followers had just started. The reference now includes each member's last completed write.

**Second fix.** A model that tested this fix independently kept such a leader by also cutting it off from one follower. A silent voter now counts as one that receives
no entries. Cost: if that voter is dead, the leader steps down and returns repeatedly, and commits nothing either way. Test: the variant `partition`.
