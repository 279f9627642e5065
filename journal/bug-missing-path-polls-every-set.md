# `stat` of a missing path below a wide directory asked every set

A model that tested the mount independently found `missing-path-polls-every-set`. `stat("wide/missing/output")` waited for an unrelated set that was stopped.

**Cause.** The mount resolves the caller's path to learn whether a directory is the target of `stat`, and so needs exact times. Every failure counted as a match.

**Fix.** A resolution whose last lookup was in or below the directory has only passed through it. Other failures still count as a match, because a rename can
make the mount's resolution fail after the caller's has succeeded. The fix has no cost.

**Open, from reading.** A path through `/proc/self/fd` fails outside the mount, so it still asks every set for each wide directory that it passes through.

**Test.** `mount/missing-path-polls-every-set` in `tests/faults`.
