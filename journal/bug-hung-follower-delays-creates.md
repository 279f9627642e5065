# A hung follower and a small removal delayed a create by 40 s

**Found by** a model that tested the repair independently. A regression of bug-write-refused-after-removals.md.

**How it showed.** A full set had a follower with a hung disk. After the unlink of 4 KiB, a create of 1 MiB waited 40 s before it went to an empty set.

**Cause.** A write waited for any member that had not applied the last removal, whatever its size.

**Fix.** It waits only if the removals that the member may lack are as large as the write, or as the missing space.
Comparing them with the missing space alone was rejected: the member's report also omits the index compaction that the removals allow, which `storage/index-larger-than-free-space.changes` depends on.

**Remaining cost.** After removals as large as the write, it still waits up to 40 s for a hung member.

**Test.** `storage/hung-follower-delays-creates`.
