# `snapshot-copy-of-sparse-file-never-ends` (open)

Found by a model that tested release 0.4.0 independently. `shoal cp --snapshot` of a large sparse file with more than 256 separate ranges of data sends one request for
each MiB of its holes, and ignores SIGTERM meanwhile. The restore of 1.2 MiB of data in a file of 1 PiB needs 150 million requests (about 14 hours); one with 10,000
ranges needs a billion. `shoal cp` of the live file takes seconds.

**Promises:** U8 (docs/snapshots.md: "`shoal cp` keeps all holes"), M7 (docs/limits.md: a file size of 1 PiB) and T2 (docs/tree-commands.md: SIGINT and SIGTERM stop the
command "once the running calls have finished").

**Trigger:** plain use. A sparse disk image or matrix has over 256 ranges, and is restored from a snapshot or undo window. A file of 1 TiB with 300 ranges still needs
150,000 requests.

**Cause, from reading:** block maps have no versions, so SnapshotExtentReader (src/tools/tree/snapshot_source.cc) reads every chunk of `reserved_bounds`. add_interval
(src/state/namespace/stripe_state.cc) joins the nearest intervals beyond 256, so the bounds then include whole gaps. read_extent loops until it finds data, and never
tests progress.is_stopping.

**Proposed fix:** add a snapshot read that lists a file's chunk indexes at an epoch for a list of slots, as trim_chunks searches slots, and use it above kSlotCount
possible chunks. Let read_extent return to its caller after each batch.

**Same mistake:** SnapshotFileSystem::seek_file reports those gaps as data, so `cp --sparse` and `tar -S` on a snapshot mount read them all, although docs/snapshots.md
says that SEEK_HOLE finds "holes of whole 1 MiB chunks".

With --control, the file has 250 ranges. Repeated 3 of 3, control 0 of 2.

**State.** No fix has been tried. The script is the test, and is expected to fail.
