# The read cache mixed two writes

Found by a model that tested file content independently: `read-cache-mixes-two-writes`. No process fails: the replies of the inode's set only arrive 30 ms after those of the chunk's set.
A direct read then returned parts of two writes within one chunk.

**Cause.** A load was stored under the version of attributes that were read before it, and only a read of the first chunk verifies that version.
A load that followed a write thus put new bytes beside old extents of the same version.

**Fix.** Every load of a later chunk reads the attributes again, and is discarded if the version differs or a write is open.
Keeping each chunk's time in its extents would have saved that request, but adds a second notion of version to the cache.

**Cost.** Up to one more request for each load. Five noisy runs showed no loss.
