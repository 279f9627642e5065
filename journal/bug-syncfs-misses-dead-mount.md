# `syncfs` succeeded after a loss that the kernel had not recorded

A model that read the mount's code found these, and reproduced each with the script of that name in `tests/faults/mount`.

| Script | Cause | Fix |
|---|---|---|
| `syncfs-succeeds-after-all-processes-die` | Without a connection, `fuse_send_writepage` drops a page and records no error. Nor does the `close` of the dirty sentinel | A child process always holds the sentinel by a mapping. `fuse_vma_close` records the failed writeback |
| `syncfs-overlaps-kill-of-mount` | The watchdog ended the sentinel's SETATTR before any WRITE had failed | It first fails the writeback, and removes the pages |
| `syncfs-misses-loss-during-descriptor-shortage` | The mount dropped the error after two failed attempts to record it | It repeats the attempt each second, and `syncfs` waits meanwhile |

**Cost.** Arming starts a process, and fails if none can start (K96). `syncfs` fails after the death of a mount with an armed barrier, even if no page was modified.
The calls in progress on a killed mount can fail up to 1 s later.

## Open

- A `syncfs` that is already waiting succeeds if the watchdog is killed too: the sentinel is clean by then. `syncfs-overlaps-kill-of-mount.all-processes` is an expected failure.
  A modified page beside the sentinel was tried (`bug-buffered-writes.md`). It would also make `remount,ro` fail.
- From reading: the watchdog waits only 1 s for its removal, because a dead mount's unanswered truncation can block that.
- From reading: the mount can be killed during `syncfs`, between acknowledging a failed WRITE and recording its error.

`syncfs-overlaps-kill-of-mount` at first counted every successful `syncfs` as a violation, and failed on a slow host whose kernel had already saved the stores. It now reads the files.
