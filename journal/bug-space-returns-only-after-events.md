# Space returned only after certain events

Found by models that tested snapshots and projects independently. Each script is the test of its row.

| Script | Cause | Fix |
|---|---|---|
| `snapshot-removal-keeps-truncated-space`, and its variant `undo-window` | A chunk with a retained blob was dropped from the candidates for compaction. Nothing listed it again when the snapshot ended, and under an undo window every old blob is retained for good | A nearly full set repeats its sweep every 15 s. A retained chunk is compacted once half of it is dead, and its old blobs then expire as history |
| `move-makes-write-after-unlink-exceed-quota` | Every acquisition of slots restarted the grace period of all the set's unlinked files, so a write after `rm` gave `EDQUOT` after 40 s | The collector keeps the slot maps of one grace period, and spares only the files of slots that it has acquired since |

Listing a chunk again when its history is removed would have been one more event to miss. A periodic sweep needs none.

**Cost.** A nearly full set scans its inodes and chunks continually, with pauses of 15 s. On other sets, such dead bytes stay until they are needed.
