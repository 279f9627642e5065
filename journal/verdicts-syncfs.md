# Verdicts on `sync` and `syncfs`

| Row | Test | Verdict | Evidence |
|---|---|---|---|
| A host crashes after `sync` or `syncfs`, or a mount and its watchdog are killed during `syncfs`: a mount that receives SYNCFS | `mount/syncfs-overlaps-kill-of-mount.all-processes` | Fixed | `fuse_sync_fs` succeeds only with the mount's reply, which follows the save ([design](fuseblk.md)). The test passes without its marker. Its race is rare: 69df01d7 also passed 7 of 7 runs. `mount/syncfs-misses-stopped-mount` tests the rule itself, and fails there. No test calls `sync` |
| The same on a mount with the barrier | None | Open | Before Linux 6.18, or without root or loop devices, `fuse_sync_fs` returns 0 without a request. Refusing shared writable mappings there would close it, but would break ordinary programs |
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
