# `evicted-snapshot-mount-answers-from-cache` (open)

Found by a model that tested release 0.4.0 independently. The mount of a snapshot keeps answering lookups, stat, open and read after it was evicted.

Promise (docs/administration.md, "Evict a client"): "Once the command has succeeded: ... The client answers no call from its cache. Its calls fail with `ESHUTDOWN`".
docs/recovery.md says the same of a recovery. docs/snapshots.md allows cached answers only for a snapshot that was removed or has expired.

**Trigger:** `shoal clients evict` of a mount with --snapshot or --at. A recovery has the same effect (--recovery).

**Cause, from reading:** the snapshot's FUSE server gives the kernel its entries, attributes and pages without an expiry, and holds no lease. So it does not learn of the
eviction, and invalidates nothing once a request has returned kEvicted.

**Proposed fix:** either state the exception in both pages, or let the snapshot mount poll its home and invalidate the kernel's caches at an eviction.

With --control, the mount shows the live project. Repeated 3 of 3, control 0 of 2.

**State.** No fix has been tried. The script is the test, and is expected to fail.
