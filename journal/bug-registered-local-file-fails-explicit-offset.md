# A registered local file made `io_uring` writes with explicit offsets fail

A model that tested writes independently found `registered-local-file-fails-explicit-offset`. A ring rewrote a header at offset 0, and logged with offset -1
to a local file that was registered and then closed. Each rewrite failed with `EIO`.

**Cause.** The [position guard](bug-io-uring-file-position.md) took every registered file without a descriptor for the written one.

**Fix.** Such a file matches only if its path lies on this mount. If the ring's table cannot be read, an entry with a matching explicit offset has priority.

**Cost.** The search of a ring with such an entry also reads two mount tables.

**Test.** `mount/registered-local-file-fails-explicit-offset` in `tests/faults`.
