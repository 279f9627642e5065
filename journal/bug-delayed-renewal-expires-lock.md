# The locks of a live client expired during a move

Found by a model that tested the core independently: `move-backlog-expires-live-locks` (a regression) and `locks-expire-after-unrecorded-move`.
Another client got the locks, and the holder's writes gave `EIO`.

**Cause.** Only a committed renewal ended a holder's silence. In the first script the renewals waited among the mutations that a move paces.
In the second they went to the failed source of a move that the store had not recorded.

**Fix.** A renewal counts when it arrives, even if it is refused. Time does not count while a renewal of the session is unanswered, or while the
layout has not recorded the slot's owner. A handle renewal now also counts if a revived set refuses it because it may have lost a handoff.
A page lease had the same mistake: its renewal waits during a commit stall, and the holder was then fenced. It now misses no renewal while one waits.

**Rejected.** Exempting renewals from the pacing: a few hundred of them exceed the backlog that a handoff allows, so the move might never end.

**Cost.** A dead client's locks in moved slots last until the store has recorded the move. Renewals still delay other mutations during a backlog.

**Tests.** Both scripts, and the scenario `page-renewal-in-commit-stall`; attempts to lose a real mount's stores that way failed. The refusal by a revived set has no test.

| Related | Verdict |
|---|---|
| `repeat_renewal` stops at its first refusal | Refuted by reading: that ends the deferral, so the client gets the reply and repeats the request, which counts on arrival |
| K49, K115: outages under 8 s apart count as one | A limit that the promise states. No finite grace period covers contacts too short for a renewal, and the result is `ESTALE` |
| 128 MiB of waiting requests fill a connection | They can still delay a renewal that has not arrived. Not reproduced |
