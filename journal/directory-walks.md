# Prefetching for directory walks

## Problem

`ls -l`, `du` and `find -mtime` cost two serial server requests an entry. The goals: 0.05 requests an entry, and 2 million entries in 60 s.
A prefetched record may answer a later call only under a lease.

## Which lease

| Option | Result |
|---|---|
| A read lease for each record | Rejected on paper: two logged marks for each file, and their removal |
| One mark for a directory's share of a set | Rejected on paper: an inode does not know its directories, and every write would recall the whole share |
| 250 ms, with one logged flag for each set | Designed, not built. After a failover, changes of old records would wait 300 ms whenever some mount walks |
| Short leases (chosen) | No log entry, no wait after a failover, and no further protocol |

The price is a term of only 30 to 130 ms, and one holder for each record.

A rename or unlink changes an inode on its own set without naming it. So a file's lease counts only together with the lease on its only entry, and
files with several links are not prefetched. Entry and inode are often on different sets, which read them at different times. The client
therefore requires that the entry was created before the inode was read. The first version compared with the reply's clock, which can rise
while the content is read from disk.

## Which entries

| Option | Result |
|---|---|
| `READDIRPLUS`, or attributes with each page | Rejected on paper: `ls -f` pays, and `du` reads 100,000 names before its first `stat`, long after any lease |
| The server returns the entries after a missed name | Rejected on paper: only for the order of the listing |
| The client keeps the listing and detects the order (chosen) | Works for the order of the listing, of inode ids and of names |

Sorting 2 million names would stop the event loop for about a second. A plan is instead the next 1/128 of the directory, selected in one pass.

## Measurements

12 servers, one mount, single runs. The 32-core machine had a load average of 40 to 95 from other work. A batch is 30 ms of the walk, so
a slow machine also raises the requests. They are all that `shoal counters` reports.

| Program | Tree | Requests an entry | µs an entry |
|---|---|--:|--:|
| `du` | 200,000 files in one directory | 0.004 | 81 |
| Python, `lstat` by sorted name | The same | 0.014 | 81 |
| `ls -l` | 30,000 files in one directory | 0.011 | 144 |
| `ls -f` | The same | No batch | 1 |
| `du` | 100 files a directory | 0.018 and 0.038 | 86 and 250 |
| `tar c` | The same | 0.043 | 246 |
| `ls -lR` | The same | 0.125 and 0.192 | 200 and 183 |
| `chmod -R` | The same | 1.12 | 1,626 |
| `rm -rf` | The same | 1.16 | 1,791 |
| `find`, names only | 10 files a directory | 0.049 | 61 |
| `grep -r` | The same | 0.065 | 234 |
| `du` | The same | 0.078 | 296 |
| `cp -a` to tmpfs | The same, 1,111 entries | 0.43 | 2,343 |
| `ls -lR` | The same | 0.53 | 920 |

## Roofline and misses

- **Time.** 81 µs an entry is 162 s for 2 million, by extrapolation. In a profile of `du`, the client's lookup with all prefetching was under a
  tenth of the mount's CPU. The rest is the kernel's two requests for each `stat`, and the wakeups of the threads that answer them.
- **Small directories.** Each has its own home set, so on a large cluster a directory costs at least one request. A batch of a wide directory
  costs one for each set: at 1,024 entries, 0.05 an entry holds up to 50 sets.
- **`ls -lR`** looks up all entries, and returns to the subdirectories after their leases have ended. That second pass is not predicted. It also
  names each file by its whole path, so each directory then earns read leases.
- **Not built:** files with several links, and several mounts that walk the same entries within one term.
