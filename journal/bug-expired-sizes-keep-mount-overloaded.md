# The requests for expired sizes keep a mount overloaded

**Found by** a run of all fault tests at a load average near 1,000. `stress/open-files-keep-mount-overloaded` served 1 read in the 67 s after an outage of 5 s, and the mount grew from 146 to 513 MiB.

**Cause.** [The earlier fix](bug-overload-sustains-itself.md) limited the renewals of watches. But each renewed watch starts a pass, and `CacheUpdater::restore_expired_size` then fetched the size and renewed the watch as a call does, without a limit or backoff.
The 20,000 fetches formed a queue of several seconds, in which the watches expired again. Each file then repeated its request until a grant arrived within 250 ms, which that queue prevented.
The test had passed narrowly: only 4 to 8 of 25 reads were served in its first period.

**Fix.** The restoration of a file that is open only for reading takes the permit that its shrink already needed, so four run at once. A call on the file ends that wait. That period now serves 22 or 23 reads.

**Tests.** The variant `slow-link` forces the queue without a starved host: it served 5 reads in 66 s without the fix. Stopping the mount for every other 20 ms gave the same collapse on the faster link.

**Wrong guess.** I first suspected the batches of renewals, and then the renewals of handles. The counts of requests showed 20,000 single `get_attributes`, and then 3,000 `read_chunk` a second.

**What failed.** A separate limit of 16 restorations ended the collapse too, but they still filled a link of 400 kbit/s, and delayed half of the reads.
With that limit, a mount that ran a quarter of the time had not recovered after 70 s.

**Limits.** Files that are open for writing are restored at once, as before, so the variant `writable` is an expected failure. The watchdog holds their inodes' locks, and a write that waits for that lock sends no request that could end the wait.
I did not build a limit for them, since four files that wait for a dead client would then block the writes to all others.
The idle files of a set that has failed again can hold the permits, which delays only the other idle files.
