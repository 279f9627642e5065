# Changes without a reservation filled the disks of a full set

A model that tested the core independently found `acls-stop-full-set`, its variant `rename`, and `chmod-stops-upgraded-full-set`. In each, all disks
filled, and every unlink timed out, also after a restart. A rerun of `index-compaction-stops-set` under load showed the last row.

| Cause | Fix | Test in `storage/` |
|---|---|---|
| An ACL needed no reservation | It needs one | `acls-stop-full-set` |
| Nothing limited other growth, such as longer names | A client's mutation counts as growth unless it is listed, and growth may take 1/4 of the reserve | `acls-stop-full-set.rename` |
| Any change copies its inode's record, but only unlinks were limited | `SpaceGate::admit_to_reserve` charges each copy against the free space | `index-larger-than-free-space.changes` |
| Unlinks waited for earlier files to be freed with 160 MiB free, since ordinary garbage in the index exceeded its headroom. After a failover, that takes 34 s | They wait only if their copies do not fit | `index-compaction-stops-set.failover` |
| A hole copies the record too: 1,300 holes of one byte stopped the set. Found by reading | Its first request is charged, unless it frees more | `holes-stop-full-set` |
| A hole in a sparse range beyond the first MiB counted as growth, and got `ENOSPC`. A model that tested the core found that with `full-set-matrix` | Only a request that raises the size counts | `full-set-refuses-renames` |
| A long hole was refused at a later step, after earlier ones had removed data. A model that tested this fix independently found that, and the next row | Only the first step is charged | `refused-hole-removes-data` |
| A hole beyond the data counted as freeing the file's bytes, and stopped the set (`empty-holes-stop-full-set`) | Only bytes in the file's first data range count | `RecordCopiesTest` |

A hole beyond the first data range is charged however much it frees, as a model that tested that rule found (`full-set-refuses-large-hole`).
A hole over a whole file of 3 MiB is charged, since its request shows no chunk that it surely covers (`full-set-refuses-dense-hole`). From reading, so is the hole that follows a refused append,
whose chunks then keep their space until the file is truncated or removed.

**Cost.** `chmod`, renames, small holes and the unlink of one of several links can fail with `ENOSPC`. A leader that is short of space reads the inode once more.

**Open: renames and unlinks get `ENOSPC`,** although a full set promises them (`full-set-refuses-renames` and its variant `unlink`).
A longer name, or an entry from another set, adds live bytes, so no finite reserve can accept them all. Without the limits, the set stopped, as in the table.
The other copies would end only if extended attributes left the inode's record, which changes the disk format. That was not attempted.

**Open: locks, page leases and watchers are exempt** (`holes-stop-full-set.leases`). A refusal would fail `open` or `flock`, or kill a process with `SIGBUS`,
also when only another program has filled the disk, so none was attempted. No script shows it for locks, for watchers, or for the extents that holes split.

**Also open.** The copy of a parent directory's record is not counted. Followers do not report their free space, so the leader estimates it. No script shows these.
