# No removed file was freed in the slots of a waiting move

**Found by** a model that tested moves independently.

**How it showed.** In `storage/waiting-move-frees-no-space` a set still stored 68 MiB, 45 s after their removal.

**Cause.** The destination assumed that no renewal reaches it until the store has recorded the move, and that record now waits for every voter.

**Fix.** The source redirects renewals whenever it runs, and it sends a batch each second while it waits. So the assumption applies only while it has sent none for 2 s. Locks expire by the same rule.

Recording the move earlier was rejected by reasoning: a revived destination would adopt the slots without their records.

**Cost.** Nothing in those slots is freed while the source is down too.

**Test.** That script.
