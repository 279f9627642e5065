# `paused-move-fills-source` (open)

Found by a model that tested release 0.4.0 independently. The rebalance is paused during a move. Clients then only rename a few empty files, which stores no data. The
source must keep accepting writes. With --control, the rebalance is paused before the move starts.

**Promise:** docs/space.md: the used space is "Live data. On a real disk also twice the index", and garbage counts as available. The brief's "Rebalance may lag behind"
allows a paused move, and no page gives it a cost.

**Trigger:** a move stays in its copying phase: after `shoal rebalance pause`, and by reading also under a low rate limit, while the store is down, or while one of its
sets rebuilds a member. Every change of the moving slots then takes space on the source, about 500 bytes for each rename here. No removal frees that space. The source
finally gives ENOSPC, with 4 MiB of files on disks of 48 MiB.

**Cause, from reading:** ChangeLoggingStore::append_key (src/state/migration/change_log.cc) adds a record for every write, also of the same key. Only
MoveState::purge_batch (src/state/migration/move_state.cc) removes records, after the move's end. Nothing cancels a move whose change log is large.

**Proposed fix:** cancel a copying move once its change log exceeds the moving data or a part of the reserve. Also remove the records that the destination has
acknowledged, and log no key that the scan has yet to reach. The same mistake, by reading: the admission of space (src/server/admission) charges no request for these
records.

**Repeated:** 3 of 3, control 0 of 2.

**State.** No fix has been tried. The script is the test, and is expected to fail.
