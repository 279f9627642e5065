# Changes without a reservation filled the disks of a full set

A model that tested the core independently found `acls-stop-full-set`, its variant `rename`, and `chmod-stops-upgraded-full-set`. In each, all disks
filled, and every unlink timed out, also after a restart. A rerun of `index-compaction-stops-set` under load showed the last row.

| Cause | Fix | Test in `storage/` |
|---|---|---|
| An ACL needed no reservation | It needs one | `acls-stop-full-set` |
| Nothing limited other growth, such as longer names | A client's mutation counts as growth unless it is listed, and growth may take 1/4 of the reserve | `acls-stop-full-set.rename` |
| Any change copies its inode's record, but only unlinks were limited | `SpaceGate::admit_to_reserve` charges each copy against the free space | `index-larger-than-free-space.changes` |
| Unlinks waited for earlier files to be freed with 160 MiB free, since ordinary garbage in the index exceeded its headroom. After a failover, that takes 34 s | They wait only if their copies do not fit | `index-compaction-stops-set.failover` |

**Cost.** `chmod`, renames and the unlink of one of several links can fail with `ENOSPC`. A leader that is short of space reads the inode once more.

**Not fixed.** Locks, page leases, watchers and holes are exempt: a refusal would fail `open`, `flock` or a call that frees space. The copy of a parent
directory's record is not counted. Followers do not report their free space, so the leader estimates it. No script shows these.
