# One unrepairable blob stopped a move

Found by a model that tested the administration commands independently: `operator/damaged-blob-stops-move`.

**Cause.** A failed read failed its batch, which was repeated for ever.

**Fix.** The source reads such a batch block by block. A block that is damaged locally, of a blob that no peer has intact, is sent as zeros and gets a wrong
checksum at the destination, so it still reads as `EIO`. After any other error the batch is repeated, and the status shows the error.

**Open.** Peers supply only whole blobs. A block that only a follower has intact, in a damaged blob, is lost with the source's copy.

**Tests.** The script, which also reads every file after the move.
