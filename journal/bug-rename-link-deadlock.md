# A rename and a link deadlocked repeatedly

Found by the simulator: K23 and K93, random seed 2,086,477 on `7691dfe`. A `link` timed out after 5.8 s without any fault.

**Cause.** A rename between sets kept the lock on its source name until it had also updated the inode's change time. That update waited for a link that held
the inode and needed the name. The rename yielded, but did not release its lock. Recovery aborted both after 250 ms, and their repetitions met again, each time for twice as long.

**Fix.** The rename waits for the update only after it has released its locks. Both rows are fixed, at no cost.

**Test.** The scenario `link-against-rename`, which fails with 19 of 20 seeds on `7691dfe`.
