# `limited-move-never-finishes` (open)

Found by a model that tested release 0.4.0 independently. A volume with 8 MiB of files grows by one set, under `shoal rebalance limit 1MiB`. One small file in each
directory is rewritten ten times a second, as a status file or a checkpoint is. The rebalance, which has 4 MiB to move, must finish. With --control, the files are
rewritten only once every 5 s, which is below the limit.

**Promise:** journal/specifications/configuration-store.md: the rate limit "does not apply to the changes made during a copy, so a move finishes at any write rate".

**Trigger:** a rate limit, and one moving slot whose new content arrives faster than that move's share of the limit. The limit is divided among all moves, so 500 MiB/s
leaves each of 300 moves 1.7 MiB/s. The move then never ends, with no warning. Its destination keeps every copied version, so it fills with content that no file has. The
source's change log grows too.

**Cause, from reading:** a blob's key is its slot and a rising id, so each new blob lies ahead of the scan's cursor, and add_scanned_records
(src/state/migration/export_batch.cc) never leaves that slot. Removals are sent only after the scan. MovePacer::finish_batch (src/server/migration/move_pacer.cc) limits
no write during a rate-limited scan, and get_batch_bytes does not enlarge its batches.

**Proposed fix:** let the scan skip the blobs whose ids exceed the set's last_id at the start of the move. The change log has them, so ScanHistory::has_sent must then be
false for such keys. The same mistake, by reading: with writes spread over all slots, the scan's time grows exponentially with their rate over the limit. Other tables
whose new keys ascend, such as the inodes of one slot, can hold the cursor too.

**Repeated:** 3 of 3, control 0 of 2.

**State.** No fix has been tried. The script is the test, and is expected to fail.
