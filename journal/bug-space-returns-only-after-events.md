# Space returned only after certain events

Found by models that tested snapshots and projects independently. Each script is the test of its row.

| Script | Cause | Fix |
|---|---|---|
| `snapshot-removal-keeps-truncated-space`, and its variant `undo-window` | A chunk with a retained blob was dropped from the candidates for compaction. Nothing listed it again when the snapshot ended, and under an undo window every old blob is retained for good | A nearly full set repeats its sweep every 15 s. A retained chunk is compacted if at most an eighth of it is live, on a nearly full set only if no listed snapshot has it, and its old blobs then expire as history |
| `truncation-under-undo-window-fills-set`, a regression of the third version below | Under an undo window, a nearly full set copied every such chunk. The copies took its last 18 MiB, and then what unlinks returned, until the window had passed | On a nearly full set, the copies whose old blobs have not expired take at most an eighth of the usable space, or of the reserve if that is larger. Each window then frees at least eight times what it took, and the variant `short-window` checks that the copies resume |
| `move-makes-write-after-unlink-exceed-quota` | Every acquisition of slots restarted the grace period of all the set's unlinked files, so a write after `rm` gave `EDQUOT` after 40 s | The collector keeps the slot maps of one grace period, and spares only the files of slots that it has acquired since |

Listing a chunk again when its history is removed would have been one more event to miss. A periodic sweep needs none.

**Failed attempt.** The first version copied every retained chunk that was half dead, until the set was full. A model that tested it independently truncated 170 files of a snapshot to 500 KiB:
the copies took all free space, and then all that later unlinks returned (`truncation-under-snapshot-fills-set`). Such a copy frees nothing until the history expires.
The second version copied nothing on a nearly full set. The variant `undo-window` then failed under load, when the set filled before the compaction ran.
The third copied without a limit unless a listed snapshot had the chunk.

**Not fixed.** Under a permanent undo window or schedule, a chunk of which more than an eighth is live keeps its dead bytes, as does one that is truncated under a schedule on a nearly full set.
The count of copies is in the leader's memory, so each new leader may take one more eighth. A model that tested the core independently filled a set with nine restarts (`failovers-under-undo-window-fill-set`, an expected failure).
A new leader could copy nothing until the horizon has passed the start of its term. That was rejected by reasoning: if leaders change once in each window, the truncated bytes would never return. The count belongs in the replicated state.
Projects share the limit, so one with a long window can delay the others' copies.
Replacing the blob without a version, once no history needs its dead bytes, would need no limit. It changes how a log entry applies, and was not attempted.

**Cost.** On a nearly full set, truncated bytes can take several windows to return. A nearly full set scans its inodes and chunks continually, with pauses of 15 s. On other sets, such dead bytes stay until they are needed.
