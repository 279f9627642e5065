# Stores to a mapping were reported as holes

Found by two models that tested the mount and the library independently. A program sized a file with `ftruncate` and filled it through a shared
mapping. `cp`, `tar -S` and `shoal cp` then copied only zeros, and exited with 0.

**Cause.** `SEEK_DATA`, `SEEK_HOLE` and `st_blocks` used the block map, which learns of a store only at its writeback.

**Fix.** A file with a writable page lease has no hole. Reading it recalls the pages. Recalling them for each `stat` was rejected on paper, because a listing would stall the writer.

**Cost.** A copy of such a file is dense, and `du` counts its whole size.

**Tests.** `MappedStoresTest.AreNotReportedAsHoles`; `mount/seek-data-misses-mapped-stores` and `library/copy-omits-mapped-stores` in `tests/faults`.
