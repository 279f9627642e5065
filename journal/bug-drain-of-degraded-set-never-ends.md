# The drain of a degraded set never ended

**Found by** a model that tested the operator's tools independently: `drain-of-degraded-set-never-ends`.

**Cause.** A handoff needed two voters that are not unverified copies, or all voters. If one member failed before a rebuilt one had been compared, the set had neither.

**Fix.** That rule guards against a copy that has inherited the omission of its source's scan. `KeyChecksum` was added later, and fails exactly such a rebuild.
So the last batch of a rebuild says whether the checksum covered all keys, and whether the source could lack keys itself. A copy that passed counts for a move's confirmation.
It stays an unverified copy for the comparisons that decide a dispute.

**Rejected.** Accepting any copy and its source is what the first version of the check did. It lost the files that a faulty source omitted
(`move-after-rebuild-with-omission`, [incomplete scans](incomplete-scans.md)). A refusal by `drain-set` would leave such a set without a remedy, and a drain that began earlier would still wait.

**What remains.** The moves still wait if the copy was made by an earlier release, or before its source's index had been migrated. The status gives the reason.

**Tests.** The script. `move-after-rebuild-with-omission` shows that a copy without the checksum confirms nothing.
