# An overload ends the leases and open files of live clients

**Found by** a model that tested the core independently, and `overload-frees-large-open-files` by one that tested the first fixes. The loss of a write lease was found by looking for the same mistake.

| Test in `stress/` | How it showed | Cause | Fix |
|---|---|---|---|
| `overload-frees-open-files` | A queue of 48 s freed 18 to 36 of 40 open unlinked files | Only `LockExpirer` used `OverloadDetector` | No such file is freed during a detected overload, nor for 34 s afterwards |
| `overload-frees-large-open-files` | A queue of 56 s freed 35 to 40 of 40 such files of 2 MiB | `FileUseLog` dropped their uses after 45 s, so `ClosedFileCollector` took them for closed | No use or gap expires during an overload, nor for 45 s afterwards, also at a successor. Closed files are still freed after a poll |
| `overload-fences-live-mapping` | A mount lost its stores, and another's loads failed | The same | No holder is fenced for a silence that the queue explains |
| `overload-revokes-write-lease` | `fsync` gave `EIO` for a lost buffered write | The same | Likewise |
| `failover-in-overload-expires-locks` | All 40 clients lost their locks | A new leader ignored arrival times on its predecessor's clock, and clients learn the new clock from a reply behind the queue | Requests also state that time in the set's wall time |

A queue explains a silence of up to 3 s and four times its longest delay, at most 4 minutes, as [for locks](bug-overload-keeps-lock-of-dead-client.md).
For leases, the delay is [at most the time since the last timely request](bug-slow-clients-delay-recall.md).
A delay that is measured in wall time counts as at most the age of the term, which bounds the effect of a wrong clock.

**What failed.** The first fix excused a silence only while the leader was overloaded, and 1 of 6 runs still lost stores. The likely cause: while all clients reconnect, the queue holds only handshakes, and the detector sees no request. So a holder keeps the longest limit of its silence.
That limit was also tried for unlinked files, but `queued-renewal` showed that it keeps their space for minutes after a burst. They survive 49 s without a late request.
`overload-revokes-write-lease` then still failed in 2 of 10 runs. The overloaded leader handed over, and its successor continued the logged silence before it had detected the queue.
A silence that an overload explains is therefore logged as 0, for page leases too.

**Wrong guesses.** The first four versions of `overload-revokes-write-lease` passed without the fix. In one, no write lease was held.
The others used publishes, which need several round trips, so the holder's write could overtake most of the burst.

A queue from which the leader receives no request [escaped this fix](bug-undetected-queue-frees-open-files.md). So did [a holder's report of an unreachable set](bug-overload-counts-as-partition.md).

**Costs.** On an overloaded set, a dead client's mapped pages and buffered files block others for longer. The space of files that were open when they were unlinked can stay in use until 34 s after the overload.
A client's request without bulk content has 9 more bytes.
