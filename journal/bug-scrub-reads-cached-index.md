# The scrub verified the cached index

Found by a model that tested the storage engine independently: `scrub-reads-index-from-page-cache`. `fsck --scrub` was clean with a flipped bit in a table file.

**Cause.** The scrub scanned the index through the block cache and the page cache, and left out the local records.

**Fix.** Each pass ends by verifying every table file with direct reads, within the scrub's rate limit.

**Cost.** A pass reads the index once more. The manifest and the superblock are still verified only at a start.

**Test.** `ScrubFindsDamageThatTheBlockCacheHides`.
