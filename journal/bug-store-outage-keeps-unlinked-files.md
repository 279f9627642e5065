# `store-outage-keeps-unlinked-files` (open)

Found by a model that tested release 0.4.0 independently. While the configuration store is down, removed files keep their space and quota in the slots of a move that has
just finished. An empty project then gives EDQUOT.

**Promise:** space returns after at most 34 s (docs/space.md), and a write that fits once unlinked files are freed succeeds. File I/O works while the store is down. Only
the journal names this cost.

**Trigger:** the store loses its majority during a rebalance, and a move finishes within the next 3 s. All storage servers keep running. With --control, the move is
recorded before the store fails.

**Cause, from reading:** find_unrecorded_slots (src/server/gc/file_use_log.cc) takes a running source for down, because it sends no batch in MOVE_PHASE_TRANSFERRED.
GarbageCollector::may_be_open then holds for every file of those slots.

**Proposed fix:** let the source keep sending its empty batch until the layout has recorded the move.

**Same mistake:** store-outage-keeps-lock-of-dead-client.

**Repeated:** 2 of 2, control 0 of 2.

**State.** No fix has been tried. The script is the test, and is expected to fail.
