# Reads left old access times, and a purge removed the files

Found by models that tested the purge independently. An update was treated as a hint that may be dropped, but `shoal find --not-accessed-for` takes the time as evidence.

| Script | Cause | Fix |
|---|---|---|
| `purge-removes-file-read-with-wrong-clock` | The client and the leader judged the age by their own wall clocks | The leader uses the servers' agreed time, and the client the later of that and its own |
| `purge-removes-files-read-on-full-set` | A set that was using its reserve refused updates, but admitted removals | An update that does not fit is [deferred](bug-reads-stop-full-set.md), and the purge sees it |
| `purge-removes-files-read-under-snapshot-on-full-set` | Under a snapshot, an update copied the inode to the history, and so was refused as growth | It makes no version |
| `large-copy-drops-access-time-updates` | Updates beyond 65,536 pending ones were dropped | There is no limit. A read waits while 256 updates for its set are in flight |
| `copy-drops-access-time-updates` | A client's exit waited for 2 s | It waits until no update has finished for the request timeout. `shoal cp` then exits with 1, and other clients log a warning |
| `remount-cannot-enable-access-times` | `mount` drops `atime`, and passes the mount table's `noatime` | `mount.shoal` takes the last requested mode |
| `resume-advances-access-times` | The comparison of `--resume` counted as a read of the copy | It does not |

**Failed attempts.** Waiting at the exit only while updates finish within 2 s lost them in a failover. With only the servers' time, a client sent no update before a leader's first reply, which the simulator showed. The class of a removal was not enough under a snapshot.

**Access times under a snapshot.** Admitting the versions would let one job's reads use the whole reserve, and block the removal of the snapshot. Changing the record without a version
would change the snapshot. So from command version 4 the inode keeps its former times, each with the epoch at which it ended, while a snapshot needs them. `SnapshotView` applies them.
An entry takes about 17 bytes, and an inode gains at most one a day.

**Costs.** A client reads files with expired access times no faster than their sets commit. An exit during an outage can take the request timeout. A mount did so too at first, beyond its promised 30 s, as a model that tested the fix found (`access-time-delays-exit-of-mount`). The wait is now a step of its shutdown. A killed client still loses the updates in flight.

**Tests.** The scripts above, `read-changes-access-time-of-snapshot`, and the simulator's `disconnect-during-stalled-update`.
