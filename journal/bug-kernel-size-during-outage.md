# The kernel uses its own size without asking the mount

K74, K75, K82, K84, K102 and K104, found by models that read the kernel's source or ran the mount's tests. The kernel has one size for reads, appends
and `lseek`, and no value of it is right for all three while the true one is unknown. [kernel-limits.md](kernel-limits.md) has the attempts and the kernel's
functions. The tests are in `tests/faults/caches`, and those of open rows are expected failures.

| Row | What happens | Verdict | Test |
|---|---|---|---|
| K74 | `lseek(SEEK_END)` returns 2 PiB. Its caller waits for a locked page after the reply, and the watch expires meanwhile | Open. The call sends no further request | `stalled-lseek-uses-unknown-size` |
| K74, K82 | A SETATTR's caller restores an old size long after the reply | Open. The caller must get no CPU time, which `SCHED_IDLE` beside a busy process did not achieve for `lseek`. A `SCHED_DEADLINE` throttle does | `stalled-chmod-restores-old-size`, on a mount without a path |
| K75 | The position after an append omits an append that overtook it | Open. The kernel adds the length to its own offset, and failing the call would break every shared log | `append-position-omits-remote-append` |
| K104 | An append during an outage gets the watchdog's size as its offset, and fails with `EBUSY`. Under `ulimit -f` the kernel refuses it first, with `SIGXFSZ` | Fixed for `O_APPEND` from `fcntl`: the watchdog also locks up to 256 writable files without a known appender, at one thread each. Open if it finds no descriptor. Accepting the append would silently leave a position of 2 PiB | `append-fails-during-pause` and its variant pass. `untraceable-append-fails-during-pause` is open |
| K84 | `statx` with `AT_STATX_DONT_SYNC` gives 2 PiB or old times | Open. The caller asks for whatever the kernel has, and no request is sent | `unsynced-statx-gives-unknown-size` |
| K102 | An unidentified write at the end of a file fails with `EBUSY` while another client changes the size | A documented limit with no silent result. The request does not show `RWF_APPEND`, and either guess would misplace data | |

## Why no reply corrects the open rows

From the source of Linux 6.12.

| Row | Argument |
|---|---|
| K75 | `generic_write_checks_count` takes the offset from `i_size` before any request. `fuse_direct_io` adds only the reply's count, and `fuse_send_write` turns a count above the request's into `EIO`. Two mounts that have read the same size thus get the same position, or one call fails. Only the inode's lock can delay that read, and its waiter sends no request, so a mount that held it could not learn when to hand it over |
| K104 | The offset is fixed in the same way, and `generic_write_check_limits` sends `SIGXFSZ` before any request. Only the holder of the inode's lock can prevent either, and that needs a reference to the file while the mount answers no lookup. A descriptor that the watchdog keeps would do, but makes `umount` fail |
| K74 | `fuse_file_llseek` reads `i_size` after the reply, with no further request. A stopped or cut-off mount does not know the true size, and no value makes the call fail |
| K82 | `fuse_do_setattr` calls `i_size_write` with the reply's size in the caller's thread, however late. A newer `attr_version` only zeroes the timeout. A mount can correct the size afterwards, but cannot revoke the reply |

## Leads on sizes and pages

These verdicts are from reading the code.

| Lead | Verdict |
|---|---|
| `mknod`, or a changed ACL, leaves the kernel a size that the mount does not know | [Fixed](bug-evicted-size-history.md): the history starts with a node's first reply |
| A created file has two nodes but one history | Gone: a file's node id is its inode id |
| The start of a writable lease does not wait for a slow watcher | [Fixed](bug-write-returns-before-invalidation.md): it uses the wait of a write |
| An abandoned write leaves stale pages | [Fixed](bug-expired-write-leaves-stale-pages.md) |
| Attributes with writable pages overtake an unleased write | [Fixed](bug-writable-lease-hides-write.md) |
| A plain `write` whose caller is preempted for 20 ms stays unidentified, and gets the `EBUSY` of K102 | Open, not tried |
