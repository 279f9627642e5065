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
| K77, a replacing rename | Fixed. `vfs_rename` can sleep in `shrink_dcache_parent` or `detach_mounts` before `d_move`, and that sleep counted as the end of the rename. The move now stays pending until the thread's next GETATTR or interruptible sleep, 10 ms of its CPU time, or an own lookup. Found by reading, and not reproduced on a mount. Test: `PendingMovesTest` |
| K77, a hidden thread | Open, and reproduced. The kernel sends nothing after `d_move`, so only a lookup of the new path proves it. A reply to a thread that `/proc` does not show counts as applied after 5 s. Without that limit, a mount that cannot search the new path would fail every relative call. Test: `mount/stalled-hidden-rename-keeps-old-parent` |
| K78 | Open: `d_invalidate` detaches mounts that `/proc` does not show. Test: `mount/old-name-lookup-disturbs-mount.hidden-mount` |
| K79 | Open: `getcwd` sends no request. `fchdir` now repairs a missed rename, also after a dropped watch or a moved slot. Test: `mount/getcwd-stale-on-stopped-mount` |
| K106 | Fixed for `..` after an announced removal. For delayed and repeated moves, see [its own entry](bug-lookup-fails-after-directory-moves.md) |
| K107 | Open: every other reply detaches mounts or shows the old name. Test: `mount/old-name-lookup-disturbs-mount` |
| K110 | Open, not attempted: the kernel repeats a call only once. No test: another mount must create, remove and create the name between particular requests of one call |
| K122 | A gap in the tests, with no known misbehaviour: see [test-changes.md](test-changes.md#fixes-without-an-effective-test) |
