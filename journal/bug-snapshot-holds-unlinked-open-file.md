# A snapshot held the content of an unlinked file

Found by a model that tested release 0.4.0 independently: `snapshot-holds-unlinked-open-file`. A job overwrote a scratch file that it had unlinked before a snapshot.
The snapshot had no name for the file, but kept all of its earlier content.

**Cause.** Only the removal of such a file was backdated to its unlink. Every other change kept versions and blobs for the later snapshots.

**Fix.** Since command version 4, the inode stores `unlinked_at`, and each write of the inode is backdated to it. `StripeState` carries it to the writes and trims of later chunks,
and a chunk stores it for its rewrites.

The first attempt still held 31 of 32 MiB, because a write sends only selected fields of `StripeState`.

**Rejected.** Backdating every change of a chunk to the time that the chunk stores. A recovery can give the file a link again without visiting its chunks, and a later snapshot would then show later writes.
A rewrite keeps the content, so a stale time is harmless there.

**What remains.** A write whose reservation preceded the unlink, a rewrite of a chunk that has not been written since, and the files that an earlier release has unlinked still make history.
If a recovery finds a name for such a file, the snapshots since the lost unlink may lack its earlier content.

**Tests.** The script, and `snapshot-keeps-file-changed-after-unlink`, which also reads a snapshot from before the unlink.
