# Pages from an expired write stayed cached

Found by a model that checked recorded histories. After a partition, one descriptor read old bytes while every other reader saw the new ones.

**Cause.** An open write changes chunks without changing the version, and so does its expiry. The mount kept the pages that it had read since its last attributes.

**Fix.** Pages are outdated if the new or the previous attributes have an open write.

**Cost.** One more removal of pages after such a write.

**Test.** `history/expired-write-leaves-stale-pages` in `tests/faults`.
