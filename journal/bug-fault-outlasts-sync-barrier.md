# `syncfs` missed the stores after a slow page fault

Covers K112, K6 and `fault-outlasts-sync-barrier`. A model found it by reading the code, and the script then showed it.

**How it showed.** `syncfs` succeeded on a mount with the barrier, the mount was killed, and the file lacked an earlier store.

**Cause.** K112's own trigger was gone, because a READ waited for the barrier. But it checked only at its start. While it waited for another mount's page, a writeback disarmed the barrier,
and the next attempt failed for lack of descriptors. The save removes the pages in that case, but this one was not filled yet. Nothing armed the barrier afterwards.

**Fix.** A fill checks the barrier again just before its reply, without suspending. If it is not armed, the fill starts over, and arms it or fails. It costs nothing otherwise.

**Test.** The script failed without the fix.

## K6, which stays open

The proposed remedy, an `fsync` of each file from the sentinel's handler, is what the mount already does. It cannot act if the flusher stops before the sentinel,
and the mount cannot tell that flusher's WRITEs from those of background writeback, so it has no occasion for an error either.
The flusher must write more pages than the host had dirty pages and inodes in use at the call: about 750,000 on the test host. No test forces that.
