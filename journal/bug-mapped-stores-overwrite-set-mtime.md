# A mapping's writeback replaced a later modification time

A model that ran ordinary programs found `mapped-stores-overwrite-set-mtime`. After a store, `futimens` and `close`, the file had the current time.

**Cause.** A writeback is an ordinary write, which sets the time.

**Fix.** Before it sets an explicit time, a mount writes its own pages back with `sync_file_range`, which needs no inode lock. If the file has a writable page lease,
every client also [recalls all pages first](bug-utimensat-takes-effect-twice.md).

**Cost.** Such a call on a mapped file waits for the writeback on all mounts, or 12 s for a dead one.

**Tests.** The script, and `MappedStoresTest.DoNotReplaceALaterModificationTime`.
