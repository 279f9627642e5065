# A mount did not notice the end of its watchdog

Covers `mount/killed-watchdog-is-not-replaced`, `mount/killed-mount-and-watchdog-never-exit`, K72 and K74.
A model that tested the mount independently found both scripts' bugs.

After SIGKILL of the watchdog, a later partition left stale pages readable. The mount started the process once and never checked it.

The mount now watches the socket between them, and starts a new process on the same shared memory. A pidfd would not do: it becomes readable only
once every thread has ended, and a thread can wait for a reply. The new process repeats an unfinished marker or raise, so the mount's wait for a raise has
no timeout any more. A request that the old process had read but not forwarded fails with `EIO`. After 20 failed starts in a row, the mount
saves its mappings and ends with an error. The first script and `WatchExpiryTest.AKilledWatchdogIsReplaced` pass. No test kills the process within one of those steps, or reaches the limit.

## Open

- **`mount/killed-mount-and-watchdog-never-exit`.** `fuse_dev_release` aborts a connection only when its last device closes. A thread in
  `fuse_launder_folio` cannot be killed, and its `write` holds a device. Only a surviving process could abort the connection, and a service manager kills all
  of them. A prototype requested `FUSE_REQUEST_TIMEOUT` with the minimum of 15 s (K74). The script passed, but a `flock` that waited for another mount aborted its healthy mount after 15.2 s.
  `fuse_check_timeout` exempts no kind of request, so any value limits lock waits, pauses and outages, and the abort drops unsaved stores. `umount -f` ends the hang. The single hang after a kill of the mount alone was not examined.
- **K72.** Reproduced by `caches/fenced-mount-serves-lost-stores`. The kernel keeps a modified page valid until its writeback is answered. The watchdog
  cannot know whether the mount has been fenced, so failing that writeback would lose stores that a short pause keeps.
  In a prototype, the watchdog forwarded the WRITE to the mount and acknowledged it, 6 s after the expiry. The script passed. But when the stopped mount was then
  killed, `syncfs` and `sync_file_range` succeeded although the stores were lost, and both fail without it. That is worse, so it was discarded.
- **K74.** The kernel applies a reply in the caller's thread, and reports nothing when it has. See [bug-kernel-size-during-outage.md](bug-kernel-size-during-outage.md).
- **K73.** Reproduced by `caches/frozen-mount-serves-old-pages`. A load from a mapped page runs no code of the mount, and pages have no timeout. So nothing can
  remove one while both processes are stopped.
- From reading: a watchdog that alone gets SIGSTOP is not replaced, and it does not see open files beyond the first 4,194,304.
