# Damaged content of up to 256 bytes was returned

Found by a model that tested the servers independently: `damaged-inline-blob-is-never-detected`. A bit flipped in memory before the index was flushed.
The read returned it, and `fsck --scrub` was clean.

**Cause.** Nothing compared inline content with its checksum.

**Fix.** Reads, scrubs and checkpoints verify it, and repair it from a peer. That costs one hash for each read.

**Test.** `VerifiesAndRepairsAnInlineBlob`.
