# `fsync` succeeded for an evicted lock holder

- **Found by:** A model that tested the clients independently.
- **How it showed:** `fsync` and `shoal_fsync` returned 0 after another client had taken the lock and replaced the data.
- **Cause:** Both checked only the term of the lock, which an eviction cuts short.
- **Fix:** While the client holds a lock on the file, both ask its set, which refuses an evicted client.
- **Cost:** One round trip for each such call, which also waits during an outage of the set.
- **Tests:** `evicted-holder-fsync-succeeds`.
