# A full set lost stores to a mapping (partly fixed)

Found by a model that ran the promise checker's full plan.

**Symptom.** During `full-disk`, two mounts got `SIGBUS` in one file of `mapped-store`. Direct reads lacked the last unsynced stores.
No call reported `ENOSPC` for that file, because the workload abandons a mapping after `SIGBUS` without an `msync`.

**Cause.** A recall wrote the page back, and the set refused the write. An overwrite needs space because the log stores a new blob, and FUSE does not tell the mount
when a page becomes dirty. This breaks F5. `msync` reports the loss, so F6 holds.

**Fix.** A request says that it is a writeback, in a field that is not logged.

- One that only overwrites stored bytes may take 1/8 of the reserve, and any other 1/16. Holes thus cannot take the overwrites' part, and neither reaches the part for removals.
- While the reserve is in use, a chunk is compacted if that frees any space. The ordinary threshold would keep up to 1/8 of each chunk as dead bytes.
- Overwrites wait for that space, oldest first, for as long as one of them proceeds every 10 s.

**Failed attempts.** Without an order, small writebacks starved each other until the 40 s had passed. A second `SpaceWaitQueue` stopped altogether,
because the first positions belonged to requests that were between two attempts. A defragmentation that waited among the overwrites blocked them on a small disk.
A threshold of 4 KiB never returned the space of partial last pages, so the 1,271st small file lost its store. A model that tested the fix independently found that.
Keeping that threshold only for chunks without dead bytes lost stores too, because two small blobs cost more than one bulk blob (`caches/split-overwrites-exhaust-reserve`, from another tester).
Reserving space with each writable page lease was not built: it needs replicated reservations on every chunk's set, and would fail loads on a full set.

**Cost.** On a full set, a store to one page can cause a copy of 1 MiB, and a refused overwrite takes 10 s. Stores to holes can keep 1/16 of the reserve,
which is 1/4 of the part for longer names. The first writeback to the reserve makes the set rewrite every chunk of several blobs. In a tester's run, `msync` meanwhile took 0.8 s instead of 0.04 s.

**Tests.** `caches/full-set-loses-mapped-store`, its variant `hole`, `caches/small-tails-exhaust-writeback-reserve` and `caches/mapped-stores-exhaust-reserve`.

**Open.**

- Stores to holes beyond their part are lost (`caches/full-set-loses-stores-to-holes`). No finite reserve holds them all, and the mount cannot refuse a store.
- With a member down, sustained overwrites are refused (`mapped-stores-exhaust-reserve.degraded`). From reading, its retained log keeps their garbage until only 3/8 of the reserve
  is free. Dropping that log earlier forces a rebuild, and was not attempted.
- A model that tested the fix independently found two more cases. Neither fix was tried.
  Writes take the advance for an unlinked file from the overwrites' 1/8, and keep it if the file stays open (`caches/unlinked-file-takes-writeback-reserve`).
  Overwrites take the holes' 1/16 (`caches/overwrites-take-reserve-of-holes`). That is a regression: before, the last free pages saved such a store, and the overwrites were lost instead.
- Another program's files can take the writebacks' part. On a disk below 512 MiB, that part may not hold one writeback of 1 MiB. No script shows these.
