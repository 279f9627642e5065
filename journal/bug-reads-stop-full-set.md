# Reads of old files stopped a full set

Found by a model that tested the clients independently. It is a regression of [the fix for lost access times](bug-lost-access-times.md), and was not released.

**Symptom.** A set lacked the space to compact its index. A job read 600 old files with 100 KB of extended attributes each. All members reached 0 bytes free, and unlinks timed out.

**Cause.** An update of an access time was admitted like a removal, which is never refused. It copies the inode's whole record, and frees nothing.

**Fix.** An update is a rewrite again, and never waits for space. If it does not fit, the leader logs it as deferred, which stores about 30 bytes in `Table::kDeferredAccess` and leaves the inode alone.
The purge's locked examination reports the current time as the access time of such a file. `DeferredAccessTimes` repeats the stored updates each second until they fit.
The records move with their slots, and the read of a file that has one logs nothing.

| Rejected on paper | Why |
|---|---|
| Refuse updates beyond a share, and the purge meanwhile | A reader that exits drops its updates, and the purge removes its files once space has returned. A full set needs its purge most |
| Remember refused updates in the leader's memory | A failover loses them |
| Keep the access times of all large inodes in records of their own | Every read of such an inode, and every snapshot, would need a second record |

**Costs.** A new table in disk format 6, a lookup for each update and conditional removal, and a scan of that table each second.
While an update is deferred, `stat` and a search without `--delete` show the old time. The update then sets the time at which it fits, not that of the read.
The deferred records are never refused. There is at most one for each inode.

**Tests.** `reads-stop-full-set`. `full-set-defers-access-times` checks the purge after the reader's exit and a restart of all servers, and the later updates. No test moves a slot with such records.
