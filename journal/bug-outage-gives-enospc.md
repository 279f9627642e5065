# Overwrites gave `ENOSPC` after an outage

Found by a model that tested the fix for the wait for space independently: `storage/outage-gives-enospc`. About 30 of 80 overwrites on a set that was 85% full failed.

**Cause.** A regression of counting the wait from the start of the call: after an outage of 40 s, a call did not even wait for the reservations of concurrent writes.

**Fix.** Every call waits during the first 3 s of a shortage.

**Limit.** On a full set, such a call still does not wait for the space of removed files.
