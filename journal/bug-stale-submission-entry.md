# An old io_uring entry failed writes with explicit offsets

Found by a model that tested the mount independently: `mount/stale-submission-entry-gives-eio`, which is the test.

**Cause.** `FilePositionGuard` accepted any consumed entry with offset -1, even one for a closed file whose descriptor number had been reused.

**Fix.** The guard orders a ring's entries by the queue's head, and the newest one that can have caused the request decides.
So an older entry with an explicit offset hides no repetition either, which the test checks across the array's end.

**Open.** `EIO` remains if the old entry is in another ring, or for the later requests of a split vectored call. The order is wrong for 128-byte entries,
and for an application that does not fill the array cyclically.

**Cost.** One more read of the caller's memory for each ring.
