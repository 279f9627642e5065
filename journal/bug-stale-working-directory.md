# Wrong paths and ESTALE after a directory was moved or removed

Found by models that tested caches, histories and programs independently.

| Script | Cause | Fix |
|---|---|---|
| `caches/getcwd-returns-private-name`, `caches/estale-after-rename-and-chmod` | A scan of `/proc` decided which directories moved. One that only a descriptor held lost its entry, or got a second node | A directory keeps its node until FORGET, and follows every announcement |
| `caches/getcwd-stale-after-fchdir`, `history/getcwd-stale-without-fault` | The GETATTR of `fchdir` compared only the parent. The scan ignored threads | It verifies each name up to the root. The periodic scan reads every thread, which also covers an exited main thread |
| `programs/getcwd-names-replacement-directory` | Nothing unhashed a removed directory | `rmdir` and a replacing rename are announced, and the periodic check handles removals |
| `caches/estale-after-fstat-of-removed-child` | The next GETATTR of the parent counted as `..` | A call on a descriptor does not. After an announced removal, `..` is known to be right |

**Rejected.** Verifying the ancestors in every GETATTR would make each relative call depend on their sets.

**Cost.** Each mount that knows a directory moves it. `rmdir` takes one more request. A relative path costs a read of `/proc`.

**Tests.** `DirectoryMoveTest`: `DescriptorAndNewPathShareOneDentry`, `FchdirFindsAnUnannouncedRenameOfAnAncestor`, `RemovedOrReplacedWorkingDirectoryHasNoPath`.
Three older tests need a dentry that has not moved yet, and now suppress the announcement: `DirectoryThatWasMovedAndRemovedDoesNotLeadToItsOldParent`,
`ParentLookupWaitsWhileTheRenameMutexIsHeld` and `RenameAfterARefusedRenameUsesTheNewParent`.

| Row | Verdict |
|---|---|
| K77 | Open, not attempted, and without a test. It needs a thread that stalls inside the kernel, which no request reveals |
| K78 | Open: `d_invalidate` detaches mounts that `/proc` does not show. Test: `mount/old-name-lookup-disturbs-mount.hidden-mount` |
| K79 | Open: `getcwd` sends no request. `fchdir` now repairs a missed rename, also after a dropped watch or a moved slot. Test: `mount/getcwd-stale-on-stopped-mount` |
| K106 | Fixed for `..` after an announced removal. For delayed and repeated moves, see [its own entry](bug-lookup-fails-after-directory-moves.md) |
| K107 | Open: every other reply detaches mounts or shows the old name. Test: `mount/old-name-lookup-disturbs-mount` |
| K110 | Open, not attempted: the kernel repeats a call only once |
| K122 | Open, not attempted. It lists missing tests, and no known misbehaviour |
