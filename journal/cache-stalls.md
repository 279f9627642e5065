# Stalls and extra requests from the kernel's caches

Figures are from one 32-core machine at a load average of 90 to 220, with 6 servers, 4 mounts and Python callers that run as root.
"Before" is commit `d98e6e2`. Release 0.2.1 had its own cluster. Times vary by a factor of two.

## Waits under a directory's lock

A GETATTR waits until its directory's revoked names have expired. If its caller holds the directory's lock, only their timeouts end the wait
([kernel-timeouts.md](kernel-timeouts.md)). There were two avoidable causes, and their remedies were only measured together.

- A rename assumed that the moved dentry had 0.4 s left, even if its timeout had ended. It now uses the bound of the dentry's replies.
- A timeout was half of the time since the mount's last change of the directory, so occasional changes met long timeouts. It is now 1/32 of that time.
  A directory that the mount has not changed keeps the faster growth.

| Longest call, ms | 0.2.1 | Before | Now |
|---|--:|--:|--:|
| Four threads each rename a name that was polled for 3 s, two runs | | 421, 844 | 54, 95 |
| The same, 0.45 s after the last poll | | 862, 431 | 67, 179 |
| The same two cases with `rmdir` | | 59, 262; 41, 315 | 96, 83; 164, 154 |
| `shoal bench pipeline`, 16 clients, three alternating runs of 4 s | 72, 55, 70 | 109, 122, 179 | 76, 125, 92 |
| Its operations a second | 1,884, 1,748, 1,827 | 1,323, 1,135, 1,128 | 1,301, 1,202, 1,190 |

The lower rate than that of 0.2.1 was not investigated.
Concurrent changes after 13 s without one can still wait 0.4 s.

| Other option | Verdict, on paper |
|---|---|
| Let the lock's holder pass | A `stat` and the next call's path walk send the same requests as a lookup and a check under the lock |
| Forget a name after this mount's `unlink` or `rmdir`, which ends its timeout | Not built. It needs proof that the caller has resumed |

## `stat` after a write to a mapped file

A loop maps 16 MiB read-only through an `O_RDWR` descriptor. Each iteration writes one page, calls `fdatasync` and loads from 103 pages.

| Milliseconds for each iteration, three concurrent runs of all versions | 0.2.1 | Before | Now |
|---|--:|--:|--:|
| Without `fstat` | 3.7, 5.1, 5.4 | 6.0, 6.6, 8.7 | 5.9, 7.1, 7.8 |
| With `fstat` | 46, 52, 56 | 70, 74, 79 | 5.8, 6.0, 15.0 |

The new modification time made the kernel remove all pages. While the file has a page lease and an `O_RDWR` handle, the mount now invalidates the attributes
just before each reply. The kernel then discards the reply, but `stat` still reports it. Such a file never had an attribute timeout.
Its times can be old with `AT_STATX_DONT_SYNC`. A file that is written through `O_WRONLY` and mapped through `O_RDONLY` still loses its pages.

## Imports under short leases

A file's short lease gave no timeout, so each `fstat` and cached read sent a GETATTR. The lease from a lookup now gives an attribute timeout.
A recall can name only the hash of the file's name, so the client keeps a map from that hash to the inode, which no eviction touches.

| 8 Python processes import 177 files, three runs in a row | Before | Now |
|---|--:|--:|
| Kernel requests | 22,383, 20,543, 18,623 | 21,430, 14,841, 14,726 |
| Of those, GETATTR | 11,542, 10,743, 9,417 | 11,174, 5,653, 5,680 |
| Server requests | 1,826, 2,051, 2,488 | 5,473, 1,268, 2,931 |
| Seconds | 2.5, 1.8, 1.5 | 1.8, 2.0, 1.8 |

The first run, on a new mount, shows no gain. Six more runs of each, alternating in threes, took 12,906 to 19,647 kernel requests before and 11,186 to 15,780 now.
Their times did not differ measurably. Names still get no timeout from a short lease.
Neither do created and prefetched files, which are rarely read twice.

## Changes of a directory in use

One process on each mount uses the directory every 10 ms. The moves are 13 renames to another parent.

| Milliseconds, before | `chmod` | Rename | Moves | Moves in 0.2.1, which did not follow them |
|---|--:|--:|--:|--:|
| By path | 8 | 53 | 52 to 91 | 9 to 29 |
| Through a descriptor | 7 | 57 | 58 to 85 | 12 to 30 |
| As the working directory | 6 | 109 | 114 to 169 | 12 to 26 |

Three processes then moved a directory each for 7 s, while 12 others read `../index` through descriptors. In one run each, the median rename took
141 ms before and 104 ms now, and the longest 582 and 330 ms. The load average differed by a factor of two.

In one run of the promise checker without faults, confined to four shared cores, the longest of 22 `moved-directory` renames took 1.2 s. Its renames of 3 to 13 s in
longer runs were not reproduced. A rename holds the kernel's rename mutex while the other mounts scan `/proc`, and a move that fails on that mutex
pauses further renames for up to 2 s or more ([directory-moves.md](directory-moves.md)). That is the suspected cause.
