# Verdicts on all known losses, stops and wrong answers

Each line is a row of the README's known issues in release 0.3.0, or a later row (*new*). [Known issues](../docs/known-issues.md) has what remains. A later row that is the remainder of an earlier one has no line of its own.
Models wrote and checked the verdicts. "Fixed" includes a clear error, and "no fix" means that none is possible.

## Servers

| Row | Verdict | Evidence |
|---|---|---|
| Writeback to a full set | Fixed. No bug for cached holes, a long rebuild and another program's files: `msync` gives `ENOSPC` | [space](verdicts-space.md) |
| A restored virtual machine or disk | Fixed: dropped entries are saved, and a later mark stops a virtual machine. No fix before a mark arrives. Fixed in part for another member's mark. Open if only a client shows the loss | [disks](verdicts-disks.md), and below |
| A revival undoes half of a rename | Fixed for two names of a directory or of an inode on an intact set. No fix for other inodes, and for a lost name | [recovery](verdicts-recovery.md) |
| A set misses another's revival | Fixed | [recovery](verdicts-recovery.md) |
| A revival goes uncounted | Fixed. Open if it preceded 0.3.0 and the set was drained | [recovery](verdicts-recovery.md) |
| Two former members confirm writes | Fixed | [recovery](verdicts-recovery.md) |
| A disk zeroes its last log write | Fixed | [disks](verdicts-disks.md) |
| Another program exhausts the ballast | Open | [space](verdicts-space.md) |
| Locks and holes use up the reserve | Fixed. Open for completions, such as lock renewals, with which no test has exhausted a ballast | [space](verdicts-space.md) |
| A revived source waits for its destination | A clear error on the running sets. The whole volume still waits for any missing set | [recovery](verdicts-recovery.md), and below |
| A restore waits for a lost set | Fixed | [recovery](verdicts-recovery.md) |
| A scan stalls after removals | Open, as a delay | [moves](verdicts-moves.md) |
| `fsck` omits a file that changed after a revival | Fixed | [recovery](verdicts-recovery.md) |
| A release before 0.3.0 zeroed files | Fixed. Open if the set was drained | [recovery](verdicts-recovery.md) |
| `fsck` reports an intact file | Fixed. No fix for a block that an earlier release has emptied, which gives a clear error | [recovery](verdicts-recovery.md#a-block-that-an-earlier-release-has-emptied) |
| A leader's state differs | Fixed, also for written content. Open for memory without a checksum | [disks](verdicts-disks.md), and below |
| A client accepts a revoked server | No fix. Fixed for its forged revocations. Open if the client cannot verify its revocation, and for an authority that was replaced without `renew` | [credentials](verdicts-credentials.md) |
| *New:* two damaged last log writes | Fixed | [disks](verdicts-disks.md), and below |
| *New:* a confirmation drops half of a rename or a move | Fixed, but not tested for an incoming move. Fixed for a dropped overwrite, truncation or short write of a large file, also with a drained witness. Open if its own set dropped only the end of a write, for an earlier release's write, and if the witness has lost its record too | [recovery](verdicts-recovery.md#confirmations) |
| *New:* ext4 without a journal | Fixed, also below overlayfs | [unjournaled-ext4.md](unjournaled-ext4.md) |
| *New:* a lost change involved no other set | No fix. A clear error for a chunk that an earlier release wrote. Open if that release also ran the revival | [recovery](verdicts-recovery.md), [recovery-job.md](recovery-job.md#not-done) |
| *New:* three former members confirm writes | Fixed once another set has answered. No fix before that | [recovery](verdicts-recovery.md) |
| *New:* a degraded set without a witness stops | No fix | [recovery](verdicts-recovery.md#a-degraded-set-without-a-witness), and below |
| *New:* a move copies a scan's omission | Fixed. Open for a move that 0.3.0 has handed off | [incomplete-scans.md](incomplete-scans.md), [moves](verdicts-moves.md) |
| *New:* a rebuild copies a scan's omission | Fixed, also for an outdated value. Open during the migration of an earlier format | [moves](verdicts-moves.md) |
| *New:* a scan's omission shortens a listing | Fixed for the known fault, and for narrow directories. Open for wide ones, with no known trigger but a flipped bit in memory | [moves](verdicts-moves.md) |

## Mount

| Row | Verdict | Evidence |
|---|---|---|
| A direct read into a mapping | Fixed for a synchronous, traceable reader that sleeps in its I/O, with four open cases. Open before Linux 6.16. No fix for others | [calls](verdicts-calls.md) |
| `sync` and `syncfs` | Fixed with SYNCFS. With the barrier, no fix for `sync`. A kill during `syncfs` is a clear error before Linux 6.15, apart from one race. Otherwise open | [syncfs](verdicts-syncfs.md) |
| `io_uring` uses the file position | No fix for the position. Fixed for a later call of either direction. No fix for a reused or unreadable entry | [calls](verdicts-calls.md) |
| A stall loses stores before Linux 6.16 | Fixed | [size](verdicts-size.md) |
| A split call overlaps a write | Fixed for writes. No bug for reads. Open for an asynchronous or untraceable write, and one after it | [calls](verdicts-calls.md), [bug-unmapped-ring-fails-aio.md](bug-unmapped-ring-fails-aio.md) |
| A stopped mount serves old pages | No fix if its watchdog is frozen too. Otherwise open | [size](verdicts-size.md), [fenced-stores.md](fenced-stores.md) |
| Zeros at a growing end | Fixed if the page can be evicted. No fix if a truncation has removed it and the reader is in another PID namespace. Otherwise open | [size](verdicts-size.md) |
| A shrinking thread is preempted | Fixed | [size](verdicts-size.md) |
| A truncation overtakes a stalled write | Fixed. Open for a locked page and a cached write | [size](verdicts-size.md) |
| A read overlaps a write or truncation | Fixed for old bytes. No bug for mixed reads and a short `sendfile`. Open for a `sendfile` of 0 bytes at the old size | [calls](verdicts-calls.md) |
| Directory locks, `inotify`, leases and FIFOs | No bug for `inotify` and FIFOs. No fix for a directory's lock. Open for leases | [names](verdicts-names.md) |
| Directories are renamed while in use | Fixed for a stalled rename and a late revalidation. A clear error for an unsearchable path without mounts. No fix for a frozen host or a locked parent. Otherwise open | [names](verdicts-names.md) |
| `/proc` shows a file as deleted | No fix for a new file. Fixed after a failed `rename`, but open for a destination that only `O_PATH` holds, a second lost race and a caller in another PID namespace | [names](verdicts-names.md) |
| The position or size after an append or stall | Fixed for a privileged mount without a path, and for an `lseek` that waits for a page. No fix for the position, a preemption and `RWF_NOAPPEND`. Otherwise open | [size](verdicts-size.md), [calls](verdicts-calls.md) |
| Old times of a wide directory | Fixed | [names](verdicts-names.md) |
| An append lands inside a long one | Fixed. Open for some vectored calls | [calls](verdicts-calls.md) |
| `ENOSPC` ends a partly written call | No bug. Fixed for a stalled write across the end | [space](verdicts-space.md) |
| An unmapped group in `access` | Fixed | [names](verdicts-names.md) |
| An unmapped group in `.` and `..` | Fixed | [names](verdicts-names.md) |
| `int $0x80` | Fixed | [names](verdicts-names.md) |
| Read-ahead keeps a closed file's lock | Fixed. Open for a single page of an untraceable thread that sleeps or is in another PID namespace | [calls](verdicts-calls.md) |
| `AT_STATX_DONT_SYNC` | No bug for the times. No fix for the size | [size](verdicts-size.md) |
| A running program is overwritten | A clear error. No fix for the missing `ETXTBSY` while its mount is cut off. Open for the new bytes that it then runs, and beside a writable mapping | [running-programs.md](running-programs.md) |
| *New:* a hidden writer blocks the last page beside a truncation | A clear error, where 0.3.0 was usually right. No right answer is possible with direct handles, by an argument that has had no second reading | [size](verdicts-size.md#a-hidden-writer-and-the-last-page) |
| *New:* an outage ends the wait for another mount's size | Fixed for up to four outages in one wait. Otherwise a clear error | [size](verdicts-size.md) |
| *New:* `inotify` reports an internal `open` | Fixed for a watch of the root. Open for one of the file, or with a locked root | [size](verdicts-size.md) |
| *New:* permissions of an untraceable caller | No bug for `access` and a sticky directory. A clear error for `fchmod`. Fixed in part for `chown`. Otherwise open | [names](verdicts-names.md) |

## Second readings

A model that had written none of these verdicts tried to refute them, by reading.

| Verdict | Attempt | Result |
|---|---|---|
| No fix for two damaged last writes | The equal histories exclude a repair, but not an error | Refuted. The set now waits for consent |
| Memory without a checksum is no bug | Compared with the fault model, where a replica with flipped bits has no effect | Refuted: a false `ENOENT` breaks P3. A hash of large payloads was omitted for its cost, and a flipped request reaches all replicas |
| A revived source's wait is a clear error | Compared the effects on clients | Refuted: calls still time out, now on every set |
| No fix for a client that accepts a revoked server | Ask a second server, or require a recent signed list | Stands. The revoked credential can answer twice, and a list that was signed just before the revocation is recent |
| No fix for `sync` with the barrier | Read `fuse_sync_fs`, and the description of `SB_I_NO_DATA_INTEGRITY` | Stands for kernels with that flag: neither step waits for the mount |
| No fix for a degraded set without a witness | Take another degraded set, one configuration server or the spares as witnesses | Stands: the other side can revive every degraded set, with a majority of the store and new spares. The same histories exist for a complete set, which serves, so P6's exception only selects between a stop and a loss |
| No fix for a restored machine before a mark arrives | Looked for evidence outside the servers | Refuted for the client that got the lost acknowledgement, since its requests could carry that log position. Stands for other clients |
| No repair for a move that 0.3.0 has handed off | Omitted only an inode, a chunk or a narrow entry | Refuted for those: the remaining name, block map or entry count excludes a removal, and the source has the record until its purge. Stands if all of a file's records are omitted |
| No fix for a revocation that 0.3.0 has stored | Follow the majority of servers | Stands: the revoked credential can run any number of them |
| A squashed root's `access` is no bug | Read access(2) | Stands: it names servers that map ids, and FUSE |
| No fix for a reused or unreadable `io_uring` entry | In Linux 6.12: `FOPEN_STREAM`, a reissue after `EAGAIN`, and the ring's `fdinfo` | Stands. `io_kiocb_update_pos` turns -1 into 0 for a stream too, and overwrites the offset before a reissue. `fdinfo` starts at the queue's head. The source of 7.3 was not read |
| No fix for a directory's lock | The mount holds the local lock, and releases it for a waiter in `/proc/locks` once it has the volume's | Stands. That suits blocking calls, but `LOCK_NB` would fail on a free lock, and OPENDIR does not show which call follows. `flock` reaches `locks_lock_file_wait` without the mount, so no error is possible |
| A former owner's sticky removal is no bug | Read `vfs_unlink`. A caller in another PID namespace also removed or renamed a file after a remote `chown` had returned | Stands: `may_delete` precedes the inode's lock, and all 100 later calls gave `EPERM` |
| Dropped stores to cached holes are no bug | Ran the same stores on a full ext4, and read P1 to P6 | Refuted for ext4, which raises `SIGBUS` at the store and drops nothing. Stands by fsync(2) alone. P1 needs a successful sync, and P3 an acknowledged operation, which a store is not. The known issue stays |
| No fix for `getcwd` on a host that is cut off | Read the system call in Linux 6.12 | Refuted: it has a third result, `ENAMETOOLONG` for a path over `PATH_MAX`. The running mount could move its root's subdirectories below a longer path, as it moves renamed ones, which keeps the mounts below them. Not built |
| No fix for zeros from a page that the kernel has removed | Read `filemap_splice_read` and `fuse_splice_read`, and asked who chooses each removal | Refuted for `mmap` and `write`: they remove the page only for a direct handle, which the mount chooses. Stands after a truncation |
| A short `sendfile` at the old size is no bug | Read `filemap_splice_read` | Stands: the bytes are right, and the caller continues at the returned count |
| No fix for a program that is overwritten while its mount is cut off | Looked for an error at the program instead of the writer | Stands for `ETXTBSY`. Refuted for running the new bytes: the mount knows of the executed handle and later of the new version, so it could fail the file's page faults |
| No fix if a confirmed set dropped only the end of a write | Applied the result for two damaged last writes | Refuted: the equal histories exclude a repair, but not an error. The inode records the unfinished write, and a mark gives the same clear error as for an emptied block |
| No fix for the mark of a block that an earlier release has emptied | Looked for a record that differs between the two histories, in the argument only | Stands. The result is a clear error |

## Changed tests

| Test | Result |
|---|---|
| `restored-disk-confirmed`, `RolledBackDiskWaitsWhileTheStoreIsDown` | As strict: files still go to the set that is rolled back |
| `TwoRestartedProcessesContinueWithoutTheThird` | Weaker, because P6 is: the only set no longer serves without a member and the store. That is a known issue |
| `confirm-disks-counts-empty-disk` | Sound, but it does not force its race. `DiskConfirmationTest` does |
| `full-set-loses-stores-to-holes.leased`, `mapped-stores-exhaust-reserve` | As strict: the added loads let the same stores reach the writeback |
| `full-set-refuses-renames` | It had lost its renames to shorter names, which are restored with repetition. In 1 of 3 runs, one burst of them gave `ENOSPC` while a member's free space fell to 2.8 MiB, near the limit of a rewrite. Each succeeded 1 s later |
| `repair-of-reachable-cycle` | It had lost the check of its cycle. It now requires that the recovery corrects exactly the parent id that closed it |
| `unmapped-ring-loses-position` | Its marker accepts only the repetition that 0.3.0 had too, and that case is open again |
| `version_check.cc` | Stricter: a load is checked like a read, and `sendfile` is exempt in fewer cases |
| `request_count.cc` | As strict: only a move or a configuration change discards a count, never its value |
| `direct-read-into-mapping-is-lost`, `read-ahead-of-other-thread-keeps-lock` | Stricter, and both fail without their fixes. The first is skipped before Linux 6.16, where the loss remains; the known issue now says so |
| `stalled-lseek-uses-unknown-size` | It fails without its fix, but accepted an error although the mount was no longer cut off. It now requires the size then |
| `io-uring-reads-quiet-file`, `untraceable-noappend-write-appends`, `frozen-mount-serves-old-pages`, `fenced-mount-serves-lost-stores`, `other-program-exhausts-ballast` | The assertions are unchanged. Each gave its expected failure in 5 of 5 runs, and the four controls passed. The first, third and fourth now need newer kernels |
| `move-after-rebuild-with-omission` | As strict: without the key checksum, the same rebuild precedes the same assertion. `only-source-with-omission` keeps that checksum |
| `checker.cc`: `SIGBUS` until a load succeeds | It was weaker: a permanent `SIGBUS` passed. It must now end within 45 s of that word's first one |
| `request_count.cc`: the chunk sweep | As strict for lookups: only a server's unleased `get_permissions` and `confirm_missing_inode` are newly omitted |
| `flip-bits` repeats an `Incomplete` scrub | As strict: `Damaged` takes precedence and is not repeated, and the last scrub must be complete |
| `fenced-mount-serves-lost-stores` | Its former assertion and marker are restored, with the [revert](fenced-stores.md) |
| `running-program-can-be-overwritten` | Stricter: four changes must give `ETXTBSY`, the content must stay, and 20 copies after an exit must succeed. It now runs as root, which has no exemption |
| `deposed-owner`, `owner-failovers-during-recall`, `failovers-of-cut-off-owner` | As strict: without its rule, each fails for 20 of 20 seeds. The last now has rule tests. `ProxyTestBed` allows less time |
| `failover-restarts-wait-for-failed-proxy` | By arithmetic it still detects a restarted wait, which takes 7.8 s against a limit of 6.8 s. The shorter term is safe: a proxy ends its clients' leases one client term before its own, whatever that is |
| `TestBed`'s client has no read cache | As strict: it reads from the servers as it did before that cache. The other clients keep theirs |
| `ReadSetCheck`: usage rows, history sizes and blobs | It was weaker: any read of those passed. A sum must now be written by the same command, and a blob must enter the history's index |
