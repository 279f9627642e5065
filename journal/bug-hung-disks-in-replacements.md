# Replacements misjudged hung disks

A model found both by reading the controller.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| A lagging member of a set with two hung disks was replaced, which took a spare for a change that the set could not commit | The rule for a stalled log also accepts a hung disk, and preceded the guard against a hung majority | One guard covers both rules. It counts only voters, so that a hung spare can still be replaced | `PlanningTest.LaggingMemberOfAHungMajorityIsNotReplaced` |
| A spare with a hung disk was chosen, so the set kept two replicas for another `replacement_delay` | Only its heartbeats were checked | Such a server is no spare | `PlanningTest.SpareWithAHungDiskIsNotChosen` |

**Open.** A write to the index that waits over 20 s for one compaction counts as a hung disk. That has not been seen.
