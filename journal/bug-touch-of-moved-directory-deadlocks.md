# `touch` of a moved directory blocked its mount

Found by a model that tested the mount independently, by comparing random calls with tmpfs: `touch-of-moved-directory-deadlocks`. It needs no fault,
and is a regression of [the fix for repeated lookups](bug-lookup-fails-after-directory-moves.md). The call held its parent's lock for `request_timeout`,
and no other directory of that mount could be moved meanwhile.

**Cause.** After a LOOKUP reply that moves a dentry, `RestartDetector` took the thread's next GETATTR of another node for the first request of a
repetition, which holds no lock, and made it wait for the move. But if the LOOKUP only revalidated an older dentry of that name, the kernel tries no move
and does not repeat the call. `may_o_create` then checks the parent under its lock, which the move needs. Only removals were exempt.

**Fix.** The long wait requires that the request cannot be under a lock: the call takes none, or the node is not the parent and the call is no rename,
or the mount itself has answered `ESTALE`. Any other request waits 250 ms, since a repetition gets a temporary node, or 5 s if mounts are below the directory.

**Cost.** A rename through a moved directory with mounts below it, or a create there relative to its new parent, can fail with `ESTALE` if locks delay the move for over 5 s.

**Test.** `mount/touch-of-moved-directory-deadlocks`. The finder's script and its random calls pass too.
