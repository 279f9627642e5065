# One unrepairable blob stopped a move

Found by a model that tested the administration commands independently: `operator/damaged-blob-stops-move`.

**Cause.** A failed read failed its batch, which was repeated for ever.

**Fix.** The source reads such a batch block by block. A block that is damaged locally, of a blob that no peer has intact, is sent as zeros and gets a wrong
checksum at the destination, so it still reads as `EIO`. After any other error the batch is repeated, and the status shows the error.

Peers at first supplied only whole blobs, so a block that only a follower had intact was lost: see [the repairs of blobs](bug-blob-repairs.md).

**Tests.** The script, which also reads every file after the move.
