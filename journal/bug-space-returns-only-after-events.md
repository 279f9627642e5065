# Space returned only after certain events

Found by models that tested snapshots and projects independently. Each script is the test of its row.

| Script | Cause | Fix |
|---|---|---|
| `snapshot-removal-keeps-truncated-space`, and its variant `undo-window` | A chunk with a retained blob was dropped from the candidates for compaction. Nothing listed it again when the snapshot ended, and under an undo window every old blob is retained for good | A nearly full set repeats its sweep every 15 s. A retained chunk is compacted if at most an eighth of it is live, on a nearly full set only if no listed snapshot has it, and its old blobs then expire as history |
| `move-makes-write-after-unlink-exceed-quota` | Every acquisition of slots restarted the grace period of all the set's unlinked files, so a write after `rm` gave `EDQUOT` after 40 s | The collector keeps the slot maps of one grace period, and spares only the files of slots that it has acquired since |

Listing a chunk again when its history is removed would have been one more event to miss. A periodic sweep needs none.

**Failed attempt.** The first version copied every retained chunk that was half dead, until the set was full. A model that tested it independently truncated 170 files of a snapshot to 500 KiB:
the copies took all free space, and then all that later unlinks returned (`truncation-under-snapshot-fills-set`). Such a copy frees nothing until the history expires.
The second version copied nothing on a nearly full set. The variant `undo-window` then failed under load, when the set filled before the compaction ran.

**Not fixed.** Under a permanent undo window or schedule, a chunk of which more than an eighth is live keeps its dead bytes, as does one that is truncated under a schedule on a nearly full set.

**Cost.** A nearly full set scans its inodes and chunks continually, with pauses of 15 s. On other sets, such dead bytes stay until they are needed.
