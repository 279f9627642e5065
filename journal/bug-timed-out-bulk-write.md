# A write that had timed out replaced a later one

Found by a model that tested the servers independently: `timed-out-write-replaces-later-write`. During a stall, a write of 128 KiB timed out.
Another client wrote and synced the same bytes, and the file ended with the first client's.

**Cause.** The deadline was checked before the proposal, but a bulk command gets its log index only when the window has room. Small commands overtake it until then.

**Fix.** The proposal carries the deadline, which is checked when the index is assigned. A sender that still waits repeats its request.

**Test.** `QueuedBulkCommandIsNotAppendedAfterItsDeadline`.
