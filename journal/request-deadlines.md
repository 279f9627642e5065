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

## Bytes beyond the end of the file

Bytes beyond the size that reached their chunk in time stayed there until the open write expired, after about 10 s. Meanwhile a write,
`fallocate` or a truncation could raise the size over them (`extension-after-timeout`).

| Option | Verdict |
|---|---|
| The client abandons the write after its timeout | Rejected on paper. That request cannot reach the set either |
| Every extension over an open write fences it | Rejected on paper. Parallel writers of disjoint ranges would send their bytes twice |
| Store the deadlines in the inode | Rejected on paper. They mean nothing on the next leader's clock |
| The leader keeps each reservation's range and deadline in memory | Chosen. The state machine and the formats are unchanged |

The leader checks just before it proposes a greater size. A check at the extending write's reservation would miss a write that was already open.
If a write below the new size is overdue, the leader fences first. Otherwise the proposal takes that write's deadline, so that no read
passes it after the timeout. A new leader does not know the deadlines, and fences once.

Two calls that each outlast their deadline, 4 minutes by default, could fence each other indefinitely. The client therefore fails after four
slow attempts. No test covers that limit. The check reads the inode twice more for each write beyond the first chunk; that cost is not measured.
