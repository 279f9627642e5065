# The exit of an unrelated process gave `SIGBUS`

Found by a model that ran `syncfs-returns-while-barrier-is-arming` on an emulated Linux 6.1, where that test's idle processes ended during a search.
It does not depend on the kernel's version.

**Cause.** A mount that may not search the volume's root looks for another mount point in `/proc`. It reached those of a mount namespace through
`/proc/PID/root` of the first process in it. If that process exited during the search, the `syncfs` barrier was not armed, and page faults failed for 1 s.

**Fix.** The search begins with `/proc/self/root`. It costs nothing.

**Test.** `tests/faults/mount/process-exit-fails-barrier.py` got `SIGBUS` in 3 of 3 runs without the fix.

**Open, from reading.** The race remains if the only usable mount point is in another mount namespace.
