# The requests for expired sizes keep a mount overloaded

**Found by** a run of all fault tests at a load average near 1,000. `stress/open-files-keep-mount-overloaded` served 1 read in the 67 s after an outage of 5 s, and the mount grew from 146 to 513 MiB.

**Cause.** [The earlier fix](bug-overload-sustains-itself.md) limited the renewals of watches. But each renewed watch starts a pass, and `CacheUpdater::restore_expired_size` then fetched the size and renewed the watch as a call does, without a limit or backoff.
The 20,000 fetches formed a queue of several seconds, in which the watches expired again. Each file then repeated its request until a grant arrived within 250 ms, which that queue prevented.
The test had passed narrowly: only 4 to 8 of 25 reads were served in its first period.

**Fix.** An idle file that is open only for reading sends no request for its size. The grant that ends its watch's expiry has the attributes, and the renewals' limit and backoff apply to it.
A file that has a waiting call or a lease, or that has shrunk, is restored as before. That period now serves 23 or 24 reads.

**Tests.** The variant `slow-link` forces the queue without a starved host: it served 5 reads in 66 s without the fix. Stopping the mount for every other 20 ms gave the same collapse on the faster link.

**Wrong guess.** I first suspected the batches of renewals, and then the renewals of handles. The counts of requests showed 20,000 single `get_attributes`, and then 3,000 `read_chunk` a second.

**What failed.** A limit of 16 restorations ended the collapse too, but they still filled a link of 400 kbit/s, and delayed half of the reads. With it, a mount that ran a quarter of the time had not recovered after 70 s.
The first committed fix shared the four permits of the shrinks. I had reasoned that a delay of idle files is harmless, and a model that tested the fix independently showed that it is not.
In `caches/idle-file-keeps-unknown-size`, files of a failed set held the permits. The others kept their size of 2 PiB, which a lock relative to `SEEK_END` and `FIONREAD` use without a request. In its variant `append`, `RWF_APPEND` gave `EBUSY`.

**Limits.** Files that are open for writing are restored as before, so `open-files-keep-mount-overloaded.writable` is an expected failure. The watchdog holds their inodes' locks, and a write that waits for that lock sends no request.
The shrinks still run four at a time, so thousands of idle files keep that size for seconds. `idle-file-keeps-unknown-size.many` is an expected failure, also before these changes. No fix was built: the kernel reads the size before it sends the lock's request.
