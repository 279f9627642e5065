# `snapshot-holds-unlinked-open-file` (open)

Found by a model that tested release 0.4.0 independently. A job unlinks its scratch file and keeps it open. A later snapshot has no name for it. The job then overwrites
the file and closes it. The snapshot holds all of the file's earlier content until it is removed. With --control, the job closes the file without the overwrite.

**Promise:** docs/snapshots.md, "What a snapshot holds": for "An unlinked file that was still open", "Nothing, and it holds no space".

**Trigger:** an overwrite, hole or truncation of an unlinked file after a snapshot. History counts towards no quota and is never dropped, so scratch files can fill the
volume, once for each scheduled snapshot.

**Cause, from reading:** only collect_orphan (src/state/namespace/garbage.cc) and the trim of a removed file backdate their changes to the unlink.
VersioningStore::preserve_record keeps versions and blobs for every other change of such a file.

**Proposed fix:** store unlinked_at in the inode when its link count reaches 0, send it with WriteChunk and TrimChunks, and apply those and the inode's own changes under
RetentionTable::Backdating.

**Same mistake:** truncation, hole punching and defragmentation of such a file, and every epoch of an undo window.

**Repeated:** 3 of 3, control 0 of 2.

**State.** No fix has been tried. The script is the test, and is expected to fail.
