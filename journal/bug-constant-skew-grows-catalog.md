# A constant skew raises the clock offsets for ever (open)

A lead of a model that tested the operator's tools independently. With one set 2 s ahead, each catalog with an undo window gains two marks every 30 s, which is 170,000 in 30 days.
The offsets also rise by 4 s every 30 s while a home is down, so after about 2 minutes its marks cannot determine the state at a time of that outage, and `--at` refuses it.

**Cause.** A set whose [offset](clocks.md#recovery) is not a multiple of 4 s rounds it up every 30 s. Sets that disagree never reach the same offset, so each attempt raises them all.

| Attempt | Result |
|---|---|
| The delay before such an attempt grows fourfold with each one, up to 6 h (2b443dad) | It ended both effects, and was undone. After a gradual correction of the skew, the offsets could differ until the next attempt, so for up to 6 h an output could be older than its input although the clocks agreed. That silent error is worse than a refusal |
| Merging the marks | Not built. It leaves the outage undetermined |
| Never retrying | Not built. It leaves different offsets for good after a short fault |

**Test.** `constant-skew-refuses-times-of-downtime`, which is expected to fail.
