# Verdicts on `sync` and `syncfs`

| Row | Test | Verdict | Evidence |
|---|---|---|---|
| A host crashes after `sync` or `syncfs`, or a mount and its watchdog are killed during `syncfs`: a mount that receives SYNCFS | `mount/syncfs-overlaps-kill-of-mount.all-processes` | Fixed | `fuse_sync_fs` succeeds only with the mount's reply, which follows the save ([design](fuseblk.md)). The test passes without its marker. Its race is rare: 69df01d7 also passed 7 of 7 runs. `mount/syncfs-misses-stopped-mount` tests the rule itself, and fails there. No test calls `sync` |
| The same with the barrier: a crash after `sync` | None, because `sync` waits for the stopped mounts of concurrent tests | No fix is possible on kernels with that flag. [A second model](verdicts-size.md#check-by-a-second-model) could not refute it | With `SB_I_NO_DATA_INTEGRITY`, `sync_inodes_sb` only wakes the flusher, and `fuse_sync_fs` returns 0 without a request. So `sync` waits for no reply, and a store sends no request. Only refusing shared writable mappings would close it, which breaks SQLite. On Debian's 6.12.124, `sync` did wait for a stopped mount |
| The same with the barrier: a kill during `syncfs` | `mount/barrier-misses-kill-during-syncfs` | A clear error, in part | It failed on Linux 6.12, where `fuse_send_writepage` drops a page without an error once the connection has ended, and now passes there. A second sentinel keeps a WRITE unanswered, whose abort records an error. That kernel writes a copy of the page, so the mapping can end at once; [the earlier prototype](bug-buffered-writes.md) kept it, which made `remount,ro` fail. Open if the abort is preempted between the barrier's SETATTR and that WRITE. Open from Linux 6.15, where an unanswered request can time out or block `munmap`, and the test fails on 6.18; 7.3 reports the error by itself |
| The same with the barrier: `syncfs` under heavy writeback | None | Open | It is known [from reading only](syncfs.md#what-remains) |
| A mount has no writable directory: one that receives SYNCFS | `mount/writable-file-bind-gives-sigbus` | Fixed | It arms no barrier. The test failed before |
| The same on a mount with the barrier | `mount/writable-file-bind-gives-sigbus.barrier` | Open | The marker has moved to this variant |

## Changed tests

| Test | Change |
|---|---|
| `SyncfsTest` | Each case also runs with `sync_barrier` |
| `SentinelEvictionTest`, `SyncfsTest.NewMappingAfterALazyUnmountNeedsAnOpenDirectory`, `mount/process-exit-fails-barrier` | They test the barrier, so they mount with `sync_barrier` |
| `mount/syncfs-overlaps-kill-of-mount` | It has six more mounts, with `sync_barrier` |
| Five fault tests with the variant `barrier` | The variant is the former test |
| `WritebackErrorsTest.EachOpenHandleReportsAnErrorOnce` | `take_mount_error` is deleted. `SyncfsTest.ReportsLostStoresOnEveryDescriptorAfterARemount` replaces its two checks |

## Check by a second model

| Subject | Method | Result |
|---|---|---|
| The changed tests | Read against the former ones | They are as strict, with one exception. `syncfs-overlaps-kill-of-mount.all-processes` no longer used the barrier, whose bug remains. `barrier-misses-kill-during-syncfs` now has that case and its marker |
| `FUSE_HAS_SYNCFS` | Read in the kernel's patches, and not run | An early patch has bit 43. The FUSE tree has bit 44, as the mount does. The kernel offers and honours it only if `/dev/fuse` was opened with `CAP_SYS_ADMIN` in the initial user namespace |
| The end of a container | 36 PID namespaces were killed: idle, with modified pages, or during `syncfs`. Half used `fuseblk` | All ended, and every loop device was detached |
| `umount` while the mount and its watchdog are stopped | Run with each option | With `fuseblk`, `umount -c` and `umount -lc` wait until the processes end, and `umount -f` returns. A plain `umount` also waits with the barrier, in its `stat`. It is a delay, and no loss |
| An `open` counts as a read | Programs that preserve access times, against ext4 | A wrong answer, which is [fixed](access-time.md#every-open-counted-at-first) |
