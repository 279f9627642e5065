# The drain of a degraded set never ends (open)

**Found by** a model that tested the operator's tools independently: `drain-of-degraded-set-never-ends`, which is expected to fail.

**Cause.** A handoff needs two voters that are not unverified copies, or all voters. If one member fails before a rebuilt one has been compared, the set has neither.

**Rejected.** Accepting a copy and its source is what the first version of that check did. It lost the files that a faulty source omitted
(`move-after-rebuild-with-omission`, [incomplete scans](incomplete-scans.md)).

**Not built.** `drain-set` could refuse with that reason, once `MemberStatus` reports an unverified copy. A drain that began before the fault would still wait.
