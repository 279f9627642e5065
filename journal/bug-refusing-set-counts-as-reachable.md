# A set that refused all clients counted as reachable

**Found** by a model that tested the core independently. While one set lacked a witness, or waited for the check of its confirmation, half of all `mkdir` calls in the directories of other sets timed out.
A directory that reached its widening threshold stopped accepting creates. A rename towards the waiting set left its source, on a live set, unreadable.

**Cause.** Such a leader answers pings, so that it can be found, and a client took every reply for a sign of service, even a refusal.
So placement chose the set, nothing cancelled the attempt, and the ping before a transaction or a widening succeeded.

**Fix.** The leader states whether it serves, and nobody infers it.

- Every reply of a leader has `refuses_clients` and `refuses_sender`. They differ for a server, which a fenced set still serves, since servers run the recovery.
- After 300 ms of `refuses_sender`, `is_unreachable` is true, as after a failed search, and polling it keeps the set probed.
- A ping with `waits_for_commits` is refused like the change that would follow it.
- Holders now report such a set as unreachable. `SetProber` must not conclude from its answer that they are cut off: without that part, the fix lost buffered writes.

**The same mistake.** `MoveSourceProber` knew of checks and recoveries, but not of a missing witness. The destination of an unrecorded move expired the locks of live clients that the source refused without a redirect.
It now reads `refuses_clients`. The tester gave this as a lead.

**A lead without a bug (read, not run).** The timer that restarts a leader's service after its check can fire after a recovery's fence, or during a handover.
The first equals a failover during a recovery. The second forgets the handover, so no file uses are transferred and new short leases can delay the election, as after a crash.

**Cost.** Placement avoids a set for up to 1 s after it serves again.

**Tests.** `namespace/set-without-witness-blocks-mkdir`, `namespace/waiting-set-blocks-mkdir` with its variant `store`, and `namespace/waiting-set-locks-renamed-file`.
The scenarios `move-source-without-witness` and `buffered-chunk-without-witness` fail in 6 of 6 seeds without `refuses_clients`.
A first version of the former dropped all the holder's requests, and passed without the fix, presumably because the holder's search fetched the layout from the destination.
