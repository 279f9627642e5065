# A change after its timeout

## Problem

A call fails with `ETIMEDOUT`, and its process ends. Its request can still be in a socket buffer, or wait in a paused leader. In the
`change-after-timeout` scenario, such a create appeared after another client had found the name missing, in 24 of 24 seeds.

## Options

| Option | Verdict |
|---|---|
| Never time out a change | A killed process would stay for as long as its set is down |
| Cancel the request after the timeout | The cancellation cannot reach the set either |
| A deadline on the wall clock | Wall clocks must not decide safety |
| A deadline on the leader's monotonic clock | Chosen |

Every reply carries the leader's time. The client adds 80% of the time from that reply to its own timeout, which allows for the error of
both clock rates. A leader proposes nothing after its deadline, and serves no read while an overdue proposal is uncommitted.

A client's first change at a leader that has never answered it costs one more round trip. On a mount a lookup precedes it.

Writes of later chunks at first carried no deadline, because that round trip would send up to 1 MiB twice. The data epoch was to fence them. But
concurrent writers share an epoch, so a timed-out write could replace a later acknowledged one (`chunk-write-after-timeout`). They now carry one, and a client
with no recent reply from the set first sends a ping. After a change of leader, the writes in flight are still sent once more.

Bytes beyond the size that reached their chunk in time stay there until the open write expires. That is long before the default timeout, unless the inode's set is down.
