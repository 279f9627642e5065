# A restore waits for a lost set that owns no slots (open)

**Found by** a model that tested the operator's tools independently.

**How it shows.** A new set without slots loses its three servers, and the store is restored. The restore does not finish. `drain-set`, `remove-server`
and `revive-set` are refused, and no failed member is replaced.

**Cause.** The reconciler needs a leader of every set, or a heartbeat from each of the set's servers that shows it has no replica.

**Rejected fixes.** These were analyzed, not implemented.

- Skipping a set that owns no slots in the layout: the layout can predate a move, and the set would miss the fence against the former store's move orders.
- Removing it if the other sets claim every slot: silence does not prove that its disks are lost, and its servers may be the only ones that know the former store's
  latest versions and revivals.

**Workaround.** Start servers with the lost names on empty data directories, at any addresses. The restore then removes the set. It still refuses to finish
if the layout or another set shows that the set owns or receives slots.

**Tests.** `operator/restore-waits-for-empty-set` is expected to fail. Its variant `empty-servers` checks the workaround.
