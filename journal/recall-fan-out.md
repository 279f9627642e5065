# Recall fan-out after a takeover, and early revocation of a write lease

The [run with 12,000 mounts](full-size-run.md) found two faults. **Both are open**, and both are in the known issues. This entry is an analysis of the source only:
no simulator scenario reproduces either, no change was built, and there are no counts after a change.

## A new proxy leader recalls each record from every inherited client

In the run, one new leader got 146,000 `release_read_lease` requests a second, and 93 to 96% of all acknowledgements went to leaders under 10 s old.

The period is already bounded. `LeaseProxy::serve_recall` sets the deadline to the takeover time plus the key's client term with its clock error (0.7 or 1.5 s),
and `LeaseGrantor::add_pending_recall` ignores a recall whose deadline has passed. The volume within that period is not bounded:

- `deliver_recall` repeats an inherited recall every `kTakeoverPushPeriod`, 15 ms, until it is acknowledged. An ordinary recall repeats every 500 ms.
  That is up to 100 pushes for each key and client. A leader that is late in reading acknowledgements thus pushes more, and presumably gets more of them.
- A client leaves `inherited_client_ids_` only by an acknowledgement with `recall_id` 0, or when the list is cleared after 5 s. Neither a renewal nor
  the acknowledgement of one key removes it, so each recall of each key goes to all of them.
- `start_inherited_recall` does not join a pending recall of the same key and client. Each repeated request of an owner starts another push loop.

Acknowledgements that arrive later than 1.5 s after the takeover would then be a backlog of those pushes. That was not measured.

Candidate changes, smallest first:

1. Double the repeat period from 15 ms up to `kRecallRepeatPeriod`. That gives 7 or 8 pushes instead of 100, and changes no deadline.
   A client that connects late may get its push later, so the failover times need a new measurement.
2. Join pending inherited recalls of the same key and client.
3. Recall once for each client and takeover: the client drops all leases of the predecessor, and its acknowledgement removes it from the list.
   It must also refuse a predecessor's grant that is still in flight. The effect on the notices for moved directories has not been checked.

## A write lease without a conflict is revoked after 12 s

`WriteLeaseRecaller::recall_unwatched_leases` starts a recall if a write lease has no live watch and its holder has renewed within `kLongWatchTerm`, 2.4 s.
`run_recall` does not know why it was started. It revokes once the holder has been silent for `kWriteLeaseTimeout`, 12 s, although `kUncontendedTimeout` is 5 minutes.
So a holder whose watch has ended, and which then stalls before it answers the recall, loses its buffered writes, and `close` returns `EIO`.
That this sequence caused the one error in the run is not confirmed.

Candidate change: record for each recall whether a request needs the lease. `run_recall` uses `kWriteLeaseTimeout` only then, and `kUncontendedTimeout` otherwise.
A conflicting request must set that flag on a recall that is already running. The scenario to write first: end the watch of a holder with buffered writes, let it renew,
drop the recall, pause it for 20 s, and expect `close` to succeed. With a second client's request, the lease must still end after 12 s.
