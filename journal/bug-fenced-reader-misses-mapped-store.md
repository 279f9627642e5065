# A read under a fenced page lease returned old bytes

Covers `clients3/fenced-reader-misses-mapped-store`, found by a model that tested the clients independently.

A paused reader was fenced by another mount's store. When it resumed, it still took its pages for its own, and read the stored content instead of recalling them.
Servers checked the lease only for changes.

Each fence now raises a version in the attributes, which every read fetches. A pinned read that sees a version which its lease is not known to have survived renews the lease,
and starts again under a new one if that fails. A local expiry time would have missed an eviction.

Cost: one more request for each lease after a fence of its file. Test: `caches/fenced-reader-misses-mapped-store`.
