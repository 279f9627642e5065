# A new name was created below a mount point

Found by a model that tested [the fix for `mkdir`](bug-mkdir-of-moved-directory-gives-estale.md) independently: `mkdir-bypasses-mount-point` and `rename-bypasses-mount-point`.
That fix made it reachable for `mkdir`, `mknod`, `symlink` and `link`. Renames and repeated calls had it before.

**Cause.** A directory got a temporary node if no mounts were known below it, and so did every directory that was then looked up in it.
But one with mounts could have moved there without this mount's knowledge.

**Fix.** A lookup in a temporary node never returns a directory that has mounts. It starts that directory's move and gives `ESTALE`, and the kernel's repetition waits for the move.

**Cost.** Such a lookup of a known directory reads `/proc`. A call that the kernel has already repeated fails with `ESTALE`.
So do `mkdir`, `mknod` and `symlink` of that directory's name, which the kernel does not repeat. A model that tested the mount independently showed that without a contended lock.
It is open, and no fix was tried: `mount/mkdir-through-temporary-node-gives-estale` is the expected failure. `7691dfe` gave `EEXIST` in one run of it.

**Test.** `mount/creation-bypasses-mount-point`.

**Open.** A name that is created through a temporary node gives no `inotify` event on the directory's lasting node, as in `7691dfe`: `mount/creation-misses-inotify`.
Only a moving reply avoids the temporary node, and the kernel can fail that with `ESTALE`.
