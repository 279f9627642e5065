# A write was acknowledged before it was committed

Models that tested the mount, the library and the core independently found these scripts:

| How it showed | Scripts |
|---|---|
| A sync succeeded after a loss | `syncfs-misses-lost-writes-of-exited-process`, `syncfs-misses-lost-writes-of-fenced-mount`, `syncfs-misses-lost-write`, `fsync-on-new-descriptor-hides-lost-write`, `syncfs-succeeds-after-mount-is-killed` |
| Runs were published out of order | `torn-append-after-kill`, `reader-sees-zeros-in-appended-data` |
| Nothing bounded the buffers or a recall | `buffered-writes-to-many-files-are-lost`, `partitioned-writer-blocks-readers`, `fsync-outlasts-request-timeout` |
| An error or a time belonged to another call | `enospc-outlasts-the-full-volume`, `buffered-writes-get-late-mtime`, case 3 of `library-edge-cases` |
| The fence of a write lease did harm | `writer-fence-overwrites-mtime`, `commit-stall-fences-live-writer` |

It also covers K57 and K88, and K68 except for stores to mappings.

## The attempt to keep buffering

Ordered publication, error sequences and bounds would have fixed most rows. They were not built, because one case decides the design:
`syncfs` on a mount that is killed. The kernel sends no SYNCFS, so only an error that the kernel records itself can fail that call.

The prototype kept a modified page of a shared mapping in a companion process, beside the barrier's dirty inode, on the unchanged programs of 7691dfe.
After the mount's death that page's writeback fails, which records the error. Each case ran on 10 mounts with buffered writes:

| Killed | `syncfs` failed | It hung for over 4 s | It succeeded, and writes were lost |
|---|---|---|---|
| The mount, 0.5 s earlier | 10 | 0 | 0 |
| All its processes, 0.5 s earlier | 9 | 1 | 0 |
| All its processes, just before | 9 | 0 | 1 |

So it would have passed the script, and kept the bug. The likely cause: an exiting process writes its inodes back, and `syncfs` skips an inode under
writeback (`syncfs.md`). No error exists until the last descriptor of the device is closed. Plain `sync` waits for no FUSE mount on Linux 7.3 in any case.
A `fuseblk` mount receives SYNCFS, but needs Linux 6.18, root and a loop device.

## Fix

A write returns after its commit. `BufferedWriter` and the granting and renewal of write leases are deleted. The state machine still applies old log entries
with leases, and a leader fences a lease that it finds. That fence still sets the file's modification time.

The simulator's model no longer has writes that return and may be lost, and random faults no longer excuse `EIO`. The promise checker requires every returned write to last.

## Cost

`docs/performance.md` has the figures. Small writes are about a hundred times slower.

## Tests

The scripts above, `SyncfsTest.WritesSurviveAKillWithoutAnySync`, and the scenario `cut-off-writer`. These tests needed a buffered write:

| Test | Now |
|---|---|
| `append-after-fence`, `recalled-writer`, `writer-through-failovers`, the two write bursts on a leased file, `TheFirstSyncOfEveryOpenHandleReportsLostWrites`, `PauseOfAllServersLosesNoBufferedWrite` | Deleted |
| `late-buffered-write` | `late-fenced-write`, which still fails without `FenceChunkBeforeRead` |
| `evicted-holder` without `WaitOutEvictedCaches` | Deleted; `evicted-reader` tests that rule |
| `eviction-of-waiting-write` | The write waits for a read lease. It still fails without `RefuseEvictedMutation` |
| `SyncfsTest.ReportsLostWrites` | It loses stores to a mapping |
| `syncfs-misses-lost-write`, `commit-stall-fences-live-writer` | The writes during the fault run on a thread, because they now wait for its end. A version of the first with a mapping passed on 7691dfe, and was dropped |
| `StreamingTest` | It sends 24 writes at once |
