# A paused move filled its source

Found by a model that tested release 0.4.0 independently: `paused-move-fills-source`. During a paused move, renames of empty files filled disks of 48 MiB that held 4 MiB, and no removal freed that space.
A low rate limit, an outage of the store or a rebuild could do the same.

**Cause.** The change log gets a record for every write to the moving slots, and only the end of the move removes it.

**Fix.** The log may have one change for each 8 KiB of the capacity. That is about 1/32 of it with the longest keys, and typically 1/250.
Beyond that, the source ignores the rate limit, and cancels the move if it is paused. It needs no order for that, so it also does so while the store is down.

A new leader waits 6 s for its first order. At first it also did after a paused one, which left 11 MiB free in the script instead of about 28.

**Rejected.** Logging each key once does not bound the creation and removal of new names. Removing acknowledged records does nothing during a pause.
Cancelling a limited move would repeat it for ever.

**Cost.** A long pause under load loses the progress of the moves, and a rate limit can be exceeded.

**Test.** The script.
