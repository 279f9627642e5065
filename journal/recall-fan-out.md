# Recall fan-out after a takeover, and early revocation of a write lease

The [run with 12,000 mounts](full-size-run.md) found two faults. The simulator reproduces both mechanisms. Neither change has run at that size, so their effect on its stalls is unknown.

## A new proxy leader recalls each record from every inherited client

In the run, one new leader got 146,000 `release_read_lease` requests a second, and 93 to 96% of all acknowledgements went to leaders under 10 s old.

The period was already bounded: 0.7 or 1.5 s after the takeover. The volume within it was not. An inherited recall was repeated every 15 ms until it was acknowledged,
and a client acknowledges each repetition. A leader that is late in reading acknowledgements thus provokes more.

| Option | Result |
|---|---|
| Double the period, up to 500 ms, once a push has found a connection | **Chosen.** With recalls delayed by 1 s, one change caused 64 to 70 pushes to one client before. `late-acknowledgement-after-proxy-failover` now limits them to 30, and passes at 60 seeds. No deadline changes |
| Double it from the first attempt | Not built. The short period exists for holders that are about to connect, and those would wait up to twice as long |
| Join pending recalls of the same key and client | Not built. Each repeated request of an owner still starts another loop |
| Recall once for each client and takeover | Not built, and the real remedy: each recall of each key still goes to every inherited client. The client would have to refuse a predecessor's grant that is in flight |

The cost: if a push goes to a connection that has just closed, the next one follows after up to twice the time since the first.

## A write lease without a conflict was revoked after 12 s

`WriteLeaseRecaller` recalls a write lease without a live watch if its holder is alive, because that holder may have missed its grant. That recall had the 12 s deadline of a conflict.
A holder that had lost its watch and then stalled thus lost its buffered writes, and `close` gave `EIO`. That this sequence caused the one error of the run is not confirmed.

| `uncontended-write-lease` | Failed seeds |
|---|---|
| Before | 6 of 6 |
| The leader only pushes the recall, and sets no deadline | 8 of 40 |
| The recall also has `is_uncontended` | 0 of 60 |

**Wrong guess:** that only the leader has that deadline. The client has its own: if it cannot save its writes within 12 s of a recall, it gives up the lease so that the file's other users can continue.

**Independent check**, with real mounts, against an earlier build. 18 leader kills on 9 servers under 10 polling mounts: changes took 0.17 to 0.51 s (before: 0.16 to 0.52 s), and none of 457,000 reads was stale.
Writers paused, cut off or killed for 22 to 40 s: a conflicting read waited at most 10.9 s in both builds, and each lost write gave an error. 59 directed scenarios passed at 20 new seeds.
A read that arrives just after a long pause ends can still revoke the lease, and `fsync` gives `EIO`. Both builds did so with no delay. The new one did so once 1 s after the pause, which did not repeat and is unexplained.
Not shown with real mounts: the uncontended revocation (the earlier build did not fail either), a missed grant, and the 5-minute timeout.
