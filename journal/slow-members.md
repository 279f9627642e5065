# Slow members

## Problem

Hashing sends every job to every set, so the slowest leader sets everyone's tail. On real machines with 0.2.1, one of five leaders
had its disk capped at 50 IOPS. Every client's p99 rose from 0.1 s to 9 s, and it still led after 25 s. With 80 ms of packet
delay, p99 was 13 s. The only rule was a handover after 1 s without any completed sync, and every slow sync reset it.

## Signals

| Option | Verdict |
|---|---|
| An absolute limit on sync time or round-trip time | Not built. It moves leaders when all disks are slow |
| Each member reports its own sync time | Not enough. The event loop takes that time, so a saturated leader would look like a slow disk |
| **The leader times every member's syncs** | One loop delays all samples alike. A follower's own report must agree, or loss looks like a slow disk |
| Heartbeat round trips alone | They cannot tell a slow leader from a slow network. At 5% loss they see one lost packet a second |
| `TCP_INFO` | Not built. Followers talk only to the leader, so it has the same blind spot, and the simulator would need a TCP model |
| Constant probes between all members | Not built. Seeing loss in 1 s takes 1,200 calls a second for each group |
| **Probes on suspicion** | A healthy group sends none. One request at a time makes a loss cost what it costs a client |
| Clients report an unreachable leader | Not built. Their searches already reach every member |
| **Compare the followers' searching clients with the leader's clients** | No change to clients. A margin of 2 excludes a single client |

## What failed

Each was found by a scenario of `slow_member_scenarios.cc`.

| Mistake | Seeds | Fix |
|---|---|---|
| A former leader with a lossy link was named for its disk | 2 of 12 | Its own cause comes first, and a follower's sync time must agree |
| A margin of 15 ms missed a follower whose syncs took 20 ms | 11 of 12 | 10 ms |
| Loss took 2.7 s to confirm, probably because a burst of probes ended before their reports arrived | 1 of 200 | A burst counts samples, not ticks |
| With 1% loss on every link, the followers' link had none for a second | 1 of 60 | A stall between the other members discards 2 s of samples |

## A commit without the leader's disk

Two followers could already commit an entry. The leader could not apply it, because a blob's location is known only once
its frame is written.

| Option | Verdict |
|---|---|
| Assign locations early, with several frames in flight | Not built. Recovery takes a torn frame before a valid one for data loss |
| **Keep the payload inline in the write buffer, and point to the log after the sync** | An inline blob is already a valid state. No layer is written ahead of the log |

A crash between the write of a layer and that of the next can leave such blobs inline for good. That costs index space, at most
16 MiB each time. Bulk payloads still wait for the leader's disk.

## Results

In the simulator, p99 from 3 s after the fault is within twice the steady one for a leader with a slow disk, 80 ms of delay,
a link capped at 90% of its traffic, 5% loss, or no route to its clients. Loss is confirmed after about 1.3 s.

One set in network namespaces, 100 publishes a second, load average 22, one run each, before the change to the commit:

| Fault | Handover after | p99 of each second, ms |
|---|---|---|
| 50 write IOPS | 0.82 s | 11, 7, 6, **236, 1,107**, 6, 6, 7 |
| The clients' packets to the leader are dropped | 1.30 s | 6, 8, 6, **1,309**, 7, 7 |

Delay, loss and a capped link were not run with real processes, since that kernel has no `netem`.
Five sets without a disk fault on a saturated machine (load average 70, p99 up to 1.7 s) had no handover for slowness in 11 s.
The older rule for saturated leaders moved each of them two or three times.
