# Concurrent truncations of a sparse file stalled

Found by a model that tested file data independently. Two truncations of a file with 12,000 ranges took 3 to 34 s in a healthy volume.
It was a regression of [the truncation that joins no range](bug-interrupted-truncation-disables-quota.md), which had listed the restart as a cost and missed that it has no bound.

**Cause.** An inode had one counter of the ranges that stay. The greater truncation moved it beyond the smaller one's size, and the smaller one reset it.

**Fix.** No counter moves back. A step advances the furthest counter that has not passed its size, and adds one if all have.
So each step of the greatest truncation advances its count, and only the end of a counted truncation, which drops at least 1,023 ranges, clears the counters.

**Rejected, by reasoning.** A counter that also moves back alternates in the same way. A queue in the leader would wait for leases that its other members hold.

**Cost.** Each concurrent or abandoned truncation can add a counter of about 12 bytes to the inode, until the next counted truncation ends.

**Tests.** `concurrent-truncations-never-finish`, and `BlockMapTest.AlternatingTruncationsAllFinish` and `TruncationKeepsTheProgressOfAGreaterOne`, which force the order.
