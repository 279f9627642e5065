# A rebuild stored zeros for blobs that were only unreadable

Found by a model that tested durability independently: `rebuild-stores-zeros`. After 8 s of `ENOMEM`, the rebuilt member had none of 20 files and reported no damage.

**Cause.** Every failed read counted as damage, and every error from a peer as proof that it had no copy. The receiver did not count the blobs.

**Fix.** A peer states that it has no copy only if the key is absent or the content fails its checksum. A blob travels without content only if
every peer has stated that, and the source's own failure came from its disk. The receiver saves the count with the new generation, and scrubs at once.

**Cost.** A rebuild waits for as long as two members get `EIO` for one blob and no other has it. Removing that file ends the wait.

**Tests.** `CheckpointWaitsForAPeerThatCannotReadItsCopy`, `RebuiltReplicaCountsAMissingBlobAndRepairsItAtOnce`.

**Open leads, not tried.** None of them deletes data: each repaired blob takes a pack file, a rebuild moves inline blobs to packs, a repair
asks a silent peer first, and a start removes obsolete generations only after the index has opened.
