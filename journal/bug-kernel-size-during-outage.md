# The kernel uses its own size without asking the mount

K74, K75, K82, K84, K102 and K104, found by models that read the kernel's source or ran the mount's tests. The kernel has one size for reads, appends
and `lseek`, and no value of it is right for all three while the true one is unknown. [kernel-limits.md](kernel-limits.md) has the attempts and the kernel's
functions. No further remedy was found. The tests are expected failures in `tests/faults/caches`.

| Row | What happens | Verdict | Test |
|---|---|---|---|
| K74 | `lseek(SEEK_END)` returns 2 PiB. Its caller waits for a locked page after the reply, and the watch expires meanwhile | Open. The call sends no further request | `stalled-lseek-uses-unknown-size` |
| K74, K82 | A SETATTR's caller restores an old size long after the reply | Open. The caller must get no CPU time, which `SCHED_IDLE` beside a busy process did not achieve for `lseek` | None |
| K75 | The position after an append omits an append that overtook it | Open. The kernel adds the length to its own offset, and failing the call would break every shared log | `append-position-omits-remote-append` |
| K104 | An append during an outage gets the watchdog's size as its offset, and fails with `EBUSY`. Under `ulimit -f` the kernel refuses it first, with `SIGXFSZ` | Open. Accepting it would silently leave a position of 2 PiB | `append-fails-during-pause` and its variant |
| K84 | `statx` with `AT_STATX_DONT_SYNC` gives 2 PiB or old times | A limit. The caller asks for whatever the kernel has, and no request is sent | |
| K102 | An unidentified write at the end of a file fails with `EBUSY` while another client changes the size | A documented limit with no silent result. The request does not show `RWF_APPEND`, and either guess would misplace data | |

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
