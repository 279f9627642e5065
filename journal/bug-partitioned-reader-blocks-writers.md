# A mount that was cut off from one set blocked healthy clients

Covers `clients3/partitioned-reader-blocks-writers` and its variant `.mapped`, found by a model that tested the clients independently.
The mount still reached the inode's set, and renewed its watch or page lease there. Other clients waited for their `request_timeout`.

**Watch.** A READ that waited for the other set kept its pages locked, and the invalidation waited for them. Those pages are not valid. A removal now skips the pages of a
READ that has read for 1 s, and that READ discards its result and reads again. Its limit then doubles, so that a slow reader finishes beside a steady writer.
The writer still waits for the acknowledgement. Ending that wait after one term would bring back the stale pages of `write-returns-before-invalidation`.

**Page lease.** The holder could not write back its recalled pages. While a release is stalled, its renewals now name the sets that it cannot reach.
The leader pings them, and fences the holder once one has answered for 11 periods. A fixed limit on releases would lose stores in every long outage of a set.
The fenced mount fails its waiting writebacks, so that its watch blocks no later writer.

Cost: such a holder now loses its unsynced stores. A failover restarts the count. A reader that holds a page lease delays others for about 12 s, as a paused one does.
Tests: `caches/partitioned-reader-blocks-writers` and `.mapped`. Its reader uses a mapping, since `read` now bypasses the page cache. `caches/set-outage-fences-page-holder` checks that an outage fences nobody.
