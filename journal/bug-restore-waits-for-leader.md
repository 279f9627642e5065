# A restore waited for a leader that only the store could provide

**Found by** a model that tested the operator's tools independently, and a model that read the documentation (K29).

**How it showed.** In `operator/restore-at-new-addresses` no set had a leader after 90 s. With a set that had lost two disks, the restore waited for the revival
and the revival for the restore (K29, fixed).

**Cause.** A reconciling store sent nothing to the servers and refused every change.

**Fix.** It records the reported members without waiting for a leader, and sends them each other's addresses. These carry no membership, which an old backup
could have wrong. It accepts `revive-set` and new spares.

**Cost.** A set that is revived during a restore serves only once the restore ends.

**Tests.** The scenarios `restore-at-new-addresses` and `revival-during-restore`.
