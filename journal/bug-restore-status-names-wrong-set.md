# During a restore, the status omitted the set that was down

**Found by** a model that tested the operator's tools independently.

**How it showed.** After the backup, set 3 was added and set 2 drained. The restore waited for set 3, which was down. The status named neither
that set nor its servers, and listed the removed set 2 as unavailable. A set that was down also showed the members that it had at the backup.

**Cause.** A reconciling store merges the servers' latest layout, but writes a set's record only from a member's heartbeat. The status listed the records.

**Fix.** The status lists the layout's sets, for which the restore waits. It shows the layout's servers for a set without a record, or without a leader and with
an outdated record. The reconciliation is unchanged: the layout has no member ids, so it cannot supply a record.

**Not changed.** Until the restore ends, the total space and the rebalance estimate come from the records. `revive-set` answers "no such set"
for a set that is newer than the backup until the store has recorded its survivor's heartbeat, which took up to 2.4 s.

**Cost.** None.

**Tests.** `operator/restore-status-names-wrong-set` and its variant `replaced-member`.
