# A full set loses stores to a mapping (open)

Found by a model that ran the promise checker's full plan.

**Symptom.** During `full-disk`, two mounts got `SIGBUS` in one file of `mapped-store`. Direct reads lacked the last unsynced stores.
No call reported `ENOSPC` for that file, because the workload abandons a mapping after `SIGBUS` without an `msync`.

**Cause.** A recall wrote the page back, and the set refused the write. The inode's `lost_at` has the time of the first `SIGBUS` and it has no `suspected_at`,
so no holder was fenced. Other writes got `ENOSPC` within 40 ms. An overwrite needs space because the log stores a new blob, and FUSE does not tell the mount
when a page becomes dirty. This breaks F5. `msync` reports the loss, so F6 holds.

**Not fixed.** Three designs were considered, and none was built:

- Admitting writeback to the reserve lets stores to holes, or to parts of large blobs, use the space that removals need.
- Repeating the writeback blocks every client's access to the page until space returns.
- Reserving space with each writable page lease would work, but needs replicated reservations on every chunk's set. It would also fail loads on a full set.

**Test.** `caches/full-set-loses-mapped-store`, an expected failure that also requires `ENOSPC` from `msync`. The checker's rules are unchanged.
