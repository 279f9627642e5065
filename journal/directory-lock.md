# Getting past the kernel's directory lock

The commit in OPEN was removed, because it could give [a file two kernel inodes](bug-two-inodes-for-new-file.md).

## Problem

The kernel holds a directory's lock across the LOOKUP and the CREATE, RENAME, UNLINK or MKDIR of one call. With 16
threads on a mount, a trace of the mount's requests showed them strictly one after another: 50 µs to hand the lock over,
160 µs for each lookup, and 1,100 to 1,300 µs for the commit. Four mounts created 2,100 to 2,400 files a second, while
the library created 52,000.

## Options

| Option | Under the lock | Verdict |
|---|---|---|
| Commit in CREATE | Lookup and commit | The starting point, and still the path of a mount that may not trace its callers |
| Refuse CREATE once, answer MKNOD with a new node id, and commit in OPEN | Lookup only | Chosen |
| The same, starting the commit at MKNOD | Lookup only, and 35 µs less latency | A caller that is killed before OPEN would leave a file that appears after its death |
| Answer with `ESTALE`, commit during the lookups of the kernel's retry, and replay the first answers | Two passes without a commit: about 360 µs, against 240 µs and a commit. It would cover rename, unlink and mkdir too | The retry can fail after the change has happened, for example when another thread has removed the now empty parent. The call would then report an error for a change that it made |
| Read the path from the caller's memory, and commit during the lookup of the parent | Nothing | That precedes the kernel's checks for read-only bind mounts and security modules |
| Answer the last lookup without asking a server | 130 µs less | A request does not say that it is the last. A symbolic link can lead through the same name |
| A node id of the directory for each thread | Separate locks | Each switch invalidates the dentry, which detaches mounts and breaks `getcwd` |
| Acknowledge before the sync | A round trip | A failover could undo what another client has seen |

Rename, unlink and mkdir send no request after the lock is released, so they stay serial.

## Telling open from mknod

`mknod(2)` of a regular file sends the same MKNOD as `open`, and no OPEN. Nothing in the protocol separates them, and the
kernel never tries CREATE again. The mount therefore reads `/proc/ID/task/ID/syscall` (9 µs), and defers the commit only
if that shows `open` or `openat` with `O_CREAT`. It also gives `O_EXCL`, which the kernel strips from OPEN. Every other
result, including a thread that has not gone to sleep yet, commits in MKNOD.

What else had to be handled:

- The node id precedes the inode id, so created files need a table. Lookups return that node while the kernel has it;
  another node would make `/proc/self/fd` show the open file as deleted.
- `IN_CREATE` is reported when the lock is released. Without the wait in lookups, the test's watcher did not find the file.
- The creator's OPEN skips the permission check, as for a file created with mode 0444. A fanotify listener's OPEN can
  come first, and is checked.
- `default_permissions` sends a GETATTR between the two requests, so such a mount keeps CREATE.

## A conflict of an unidentified caller

When the commit in MKNOD finds the name taken, the answer depends on `O_EXCL`, which the mount does not know for `openat2`,
`io_uring` and callers that it may not trace. It answers `ESTALE`, and the kernel finds the file and decides. But
`do_filp_open` and `do_mknodat` retry once (Linux 6.12). If the name is gone at the retry's lookup and back at its MKNOD, the
call fails: about 2% of the calls in a tight race of creates and unlinks. An identified caller that met a new symbolic link
failed in the same way.

| Option | Verdict |
|---|---|
| Read the flags of `openat2` from the caller's memory | Rejected on paper. It takes the caller's `mmap_lock`, which another thread can hold while it waits for this mount. It does not cover `io_uring` |
| Answer the retry's lookup with the file that the first attempt found | Rejected on paper. A retry sends one lookup or, if another thread has left a dentry, several. The last cannot be told from the first of the thread's next call, which would see a removed file |
| Hold the name with a lease until the retry ends | Rejected on paper. Servers do not lease a name that was just recalled, and no request marks the end of a failed `O_EXCL` |
| Wait for the name's removal before answering `ESTALE`, and then create it | Chosen. No answer is ever outdated, and it needs no permission on the caller |

The first attempt waits 20 ms and the last 5 s. A failure now needs one file that is removed in the fraction of a millisecond
after the first wait, directly followed by one that outlives the second. The three race tests of 4,500 calls failed before and
pass now. The cost is 20 ms under the directory's lock for such a caller that loses a race.

Under AddressSanitizer and load, the `openat2` test then failed once, and 16 repeats did not reproduce that. By reading, a lookup that found
the name ended the retry, although the same retry can miss the name in its next lookup; its MKNOD then waited only 20 ms. A retry now ends with
an open, a create or a fifth successful lookup. With the first wait set to 0, the test failed in 3 of 84 runs before and in none of 84 after,
which supports that cause without proving it. The cost: an unidentified `O_EXCL` caller that loses two races in a row can wait up to 5 s.

The same work found a worse fault. A worker thread of `io_uring` copies the registers of the thread that starts it, which can
happen at the end of any system call. `/proc` then shows that call for the worker's whole life: in an experiment, two of three
workers showed an unrelated `openat`. The mount would have used its flags in a conflict, so ignored `O_EXCL` or applied
`O_TRUNC`. Such a worker's stack pointer is 0, which now makes it unidentified.

## Result

Idle 32-core machine, 12 servers, 64 threads on 4 mounts, three alternating runs of 2 s. The second column also has the
parallel commits of [rename.md](rename.md), which do not concern creates and concern a quarter of the publishes.

| | Before | After |
|---|---|---|
| Creates a second | 2,388, 2,099, 2,077 | 7,599, 8,063, 6,384 |
| Publishes a second | 1,135, 1,016, 1,340 | 1,642, 1,667, 1,622 |
| One thread's publish, p50 ms | 3.34, 3.05, 2.85 | 3.38, 3.38, 3.38 |

A single thread pays one more kernel request. On a loaded machine, this change alone took publishes from 733 and 650 to
950 and 973 a second.
