# An outage that had ended disabled the check of a page fault in a hole

**Found by** a model that recorded the release candidate independently, from the code. `caches/ended-outage-loses-stores-to-holes` reproduces it, and failed in 5 of 5 runs without the fix.

**How it showed.** A mount had searched for a set during its outage. The set returned and filled. The mount's next store to a hole on that set succeeded instead of raising `SIGBUS`,
and was lost: `msync` gave `ENOSPC`.

**Cause.** `HoleSpaceChecker` skipped the sets that the client took for unreachable. That state is a guess, and [lasts until the next answer](bug-unreachable-set-gives-enospc.md).

**Fix.** The checker always asks the set.

**Cost.** While a set is down, a page fault in one of its holes waits 2 s for the check, and that file then skips the set for 1 s. That needs a sparse file that the mount has open with `O_RDWR`.
Before, only the first such fault waited.

**What remains.** A set that does not answer within those 2 s is still assumed to have space, because a load from a hole does not need it. `msync` reports a loss, as for holes that were cached before the set filled.

**Failed attempts.** The first test lost nothing: the one admitted `READ` of 128 KiB fitted into the holes' part of the reserve, so the test now exhausts that part first.
The second created the file after the outage, and failed in only 3 of 7 runs, probably because the create polled the set.

**Open regression.** A model that tested this fix independently found a greater cost with two sets down. Each set's skip of 1 s expires during the other's check of 2 s, so loads from holes covered about 40 MiB in 30 s.
`caches/outage-of-two-sets-stalls-loads-from-holes` is an expected failure, and its variant `single` passes. Skipping a set while its check is unanswered was not tried. The fix stays, since lost stores were worse.
