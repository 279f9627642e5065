# `store-outage-keeps-lock-of-dead-client` (open)

Found by a model that tested release 0.4.0 independently. While the configuration store is down, the locks of a dead client never expire in the slots of a move that has
just finished.

**Promise:** locks "expire once a leader has seen no renewal for 15 s, at most about 4 s later", except while "the source of an unrecorded move of the file is down"
(journal/specifications/posix.md). File I/O works while the store is down.

**Trigger:** the store loses its majority during a rebalance, and a move finishes within the next 3 s. All storage servers keep running. A client later locks a moved file
and is killed. Another client still cannot lock it after 60 s. With --control, the move is recorded before the store fails.

**Cause, from reading:** find_unrecorded_slots (src/server/gc/file_use_log.cc) takes the source for down 2 s after its last import batch. But a running source sends none
in MOVE_PHASE_TRANSFERRED, where MoveSender::purge_batch only waits for the layout. LockExpirer::is_renewal_delayed then counts no silence.

**Proposed fix:** let the source keep sending its empty batch until the layout has recorded the move. Also count the silence of a holder that has reached the destination
itself.

**Same mistake:** GarbageCollector::may_be_open frees no unlinked file in those slots (store-outage-keeps-unlinked-files). A failed link between the store's leader and
the source's leader leaves a move unrecorded too.

**Repeated:** 3 of 3, control 0 of 1.

**State.** No fix has been tried. The script is the test, and is expected to fail.
