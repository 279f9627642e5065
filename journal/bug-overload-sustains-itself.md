# An overload sustains itself

**Found by** [the run on 12,000 mounts](full-size-run.md#overload-sustains-itself) (K59), and on one machine by models that tested the release independently.
[Earlier remedies](overload-feedback.md) had only raised the load at which a set collapses. 12,000 real mounts were not run again.

| Test | Before | After |
|---|---|---|
| `stress/overload-outlasts-burst`: 250 sessions at half a leader's capacity, and a burst of 8 s | No read was served for 60 s | All are served again 23 s after the burst's start, or 33 s with TCP's retransmissions |
| `stress/open-files-keep-mount-overloaded`: 20,000 open files, and a pause of 5 s | No read was served for 66 s. The mount grew by 25 KiB a file | Reads continue while the watches return. It grows by about 1 KiB a file |
| `stress/overload-is-reported-and-keeps-locks`: 40 lock holders behind a queue of 22 s | The burst had not ended after 150 s, all 40 locks were lost, and no status named an overload | `degraded` after 4 s, and no lock is lost |
| `reactions-to-capped-set`, which now asserts the recovery of 160 clients at capacity 2 (W19) | Seed 1 ended with a queue of 21 s | At seeds 1 to 10 it holds under 0.5 s after 40 s |

## Causes and fixes

A queue looks like silence, and each reaction to silence added to the queue. [The specification](specifications/architecture.md#overload) has the limits.

| Cause | Fix |
|---|---|
| An attempt timed out after 3 s and a probe after 2 s. Their late answers were dropped, so behind a longer queue no client found the leader | A connection delivers in order. Such a call times out only once a later one has been answered (`QueueDelay`) |
| A connection closed after 2 s of silence, with four keepalives. Its replies were lost, and its handshake had the same 2 s | One keepalive. The timeout follows the measured silence, and is long while the peer's host acknowledges |
| A search probed all members and fetched the layout every second | It backs off while a probe is unanswered, and long polls report a successor |
| A leader with a queue saw fewer clients than its followers, and handed over as `unreachable`. Every request was sent again, to the next member | Requests carry their expected arrival time, so the leader sees the queue (`OverloadDetector`) |
| Each expired watch had its own request, without a limit. A watch is logged only by a second request within 1.5 s, which waited behind all first ones | 128 requests for each set, with second requests first. A watch whose answers come too late backs off |
| A shared read went to the slow owner unless its proxy had answered within 0.5 s, after two round trips in any case, and when the proxy's request timed out | It waits while the proxy is reachable, for 8 round trips of a slow owner. The proxy repeats its request |
| The status had no evidence of a queue, and locks expired while their renewals were in it (K135) | `OverloadDetector` makes the set `degraded`, and slows the expiry of locks |

## What failed, and wrong guesses

- The fixes of the first three rows, which the finder had proposed, left `overload-outlasts-burst` at 0% for the whole minute. The leadership circled among the three members, and each handover moved the burst to the next queue.
- Without the changes to shared reads and to the probes of a leader with a known queue, 2 of 3 seeds of `reactions-to-capped-set` still collapsed. Each client sent 16 shared reads to the owner in 10 s, of 14 requests that the set could serve.
- Those changes then seemed to suffice, but only because the leader handed over to a member with an empty queue. Without the handover, 3 of 5 seeds failed again. A count of the fallbacks showed that over 90% followed a proxy's refusal after its own timeout of 10 s.
- The first detector allowed for the clock rate error of leases, 20% of the time since the client's last reply. That hides a queue's first second, in which the handover happens.
- Slowing the count of a holder's silence was not enough: 21 of 40 locks expired in 1 of 4 runs. The queue can empty for a moment and form again, and the seconds before each confirmation count in full. The timeout is therefore also doubled during an overload.
- Seeds 5 and 6 of that scenario later collapsed again. Almost all their reads at the owner followed the limit on the wait for a proxy, a sixteenth of the request timeout, which was meant for a dead owner. It now applies only while the owner is silent, and those reads fell from 11 to under 0.1 for each client in 10 s.
- With 64 clients, only 1 of 3 seeds collapsed before the fixes. The scenario keeps 160, at about 16 s of CPU a seed.

## Costs and limits

- A client's request without bulk content has 32 more bytes.
- A dead client's locks last longer on an overloaded set, [by the length of its queue](bug-overload-keeps-lock-of-dead-client.md). Locks and page leases still have one renewal for each file. [Other leases](bug-overload-expires-leases.md) last longer too.
- After two late answers, an idle open file can be without a watch for up to 24 s. Its next use requests one.
- The replies that a failed link drops after the server's host has acknowledged the requests now delay a new connection by 16 s instead of 2 s.
- The first silence on a link whose queue is in the network still closes the connection, since it looks like a partition. That repeats the burst once.
- In 6 of 8 seeds of `reactions-to-capped-set`, a second queue formed about 70 s after the burst, and watches expired. At seed 1 it reached 1 s and drained by itself. Its cause was not traced. That scenario asserts only that the first queue drains. `recovery-of-capped-set`, which is not part of `directed`, also asserts that no watch expires afterwards. It fails at 4 of seeds 1 to 5, and `Simulation.expected-failure.recovery-of-capped-set` expects that.
- K135 showed at a load average above 150, which was not repeated. A client that gets no CPU for 15 s is silent, and still loses its locks.
