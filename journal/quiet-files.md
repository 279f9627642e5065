# Reading files that do not change

## Problem

Every `read` was direct I/O, so 8 KiB calls on a shared reference were 10 to 20 times slower than on ext4. Every `open` and `mmap` dropped the
file's pages. Each mount sent the owner a watch request at `open`, and then renewals of the watch and the handle. Python read 1 MiB after each seek.

Figures are from one 32-core machine at a load average of 25 to 65, with 3 servers and a Python caller. The versions did not alternate.
Counts are exact; times vary by a factor of two or more.

## The page cache for quiet files

| A file of 256 MiB, read before | 0.2.1 | Now | ext4 |
|---|---|---|---|
| Reads of 8 KiB, s | 1.12, 0.67, 0.93 | 0.110, 0.072, 0.085 | 0.087, 0.075, 0.074 |
| Their kernel requests; server requests | 32,773; 263 | 6; 2 | |
| `mmap`, and a load from each page, s | 0.33, 0.40 | 0.064, 0.065 | 0.007, 0.007 |

The roofline is the kernel's copy. A mapping sends no READ either, and its remaining time is in the caller's page faults.
We suspect that ext4 maps large folios and FUSE single pages, but did not trace it.

A node remembers the version of its last fill. An `open` whose watch shows that version keeps the pages, so a closed file needs no lease.
An invalidation for each closed file would need one, and was rejected on paper.

| Option for a stopped mount | Result |
|---|---|
| Keep `FUSE_EXPLICIT_INVAL_DATA`, and let the watchdog remove the pages | Rejected on paper. A plain `read` would be stale if a freezer stopped both processes |
| `FUSE_AUTO_INVAL_DATA` and attribute timeouts (chosen) | A read asks the mount once the timeout has ended |

That flag has two costs. The kernel removes all pages when a reply has a new modification time, also after this mount's own write. [cache-stalls.md](cache-stalls.md)
measures that. And a lowering of the size waits for the writeback of every page, which a growing truncation holds back. The truncation
now goes on if no page from the lowered size on is cached, because the lowering can then zero nothing. Fills there wait for it.

| Option for atomic cached reads | Why not, on paper |
|---|---|
| A change waits for the reads in progress | The kernel never says where a call ends |
| Fail the READ of a call that began before the change | The call returns a short count, which programs take for the end of the file. Another thread can fill the page too |

So a descriptor that was opened on a quiet file has ext4's atomicity. No file of a test that rewrites it continuously is quiet, which once hid this
from the promise checker. Its `cached-*` workloads now check plain reads against completed changes, and its atomic reads use `O_DIRECT`.

A cached read cannot fail because of an expired lock. So a file gets no attribute timeout while this mount's locks on it may have expired.

## A lease as the watch

A recall precedes the change, and the kernel needs the size after it. The mount therefore acknowledges a recall only once the owner has granted an
ordinary watch. Changes keep their one mechanism, and servers need no code. The cost is one request for each mount that has the file open.

| Lease | Result |
|---|---|
| A proxy's, 1.25 s (chosen) | The watchdog needs 0.45 s of it. The mount renews 0.4 s before the rest ends, and asks the owner 0.15 s before, so a proxy's failover should drop no page |
| An owner's, of 0.08 to 0.6 s | Too short for the watchdog. Watches therefore remain for all other files |

Such a lease also proves that the file has a link, so its handles are not renewed. In the scenario `leased-watchers`, 12 clients open a file and keep it
for 45 s without a watch request or a handle's renewal.

## Small files and random reads

The watch of a read-only `open` carries up to 32 KiB of content. A direct read uses it only if current attributes have its version. The watch alone
would allow old content after another client has read the new. A cold `open`, `read` and `close` in Python costs 2.1 server requests if the lookup brings a
short lease, and 7 if it does not, because every GETATTR then reaches the owner. With 0.2.1 it cost 5.

`FOPEN_NOFLUSH` would save one kernel request for each read-only `close`. It was rejected on paper: only FLUSH tells the mount to release the
process's `fcntl` locks, and `open` cannot know whether there will be any.

`st_blksize` is now 16 KiB unless the file is empty. 32 KiB would span nine pages. 500 seeks with `read(100)` in 64 MiB went from 0.81 to 0.34 s, and the
mount's CPU time from 0.67 to 0.08 s. Two consecutive reads used to fetch the rest of their chunk. They now fetch 16 KiB more, until 256 KiB were read in order.
A Python program that appends to a file that is not empty gets the small buffer too.

## Streams

| | Rate | Roofline |
|---|---|---|
| Writes of 1 MiB | 303 and 342 MiB/s | Three direct `dd` writers on the same disk, just afterwards: 266 to 278 MiB/s each |
| Cold reads of 1 MiB into the page cache | 834 and 1,185 MiB/s; 0.2.1 read 1,354 with direct I/O | The caller's 0.6 to 0.75 ms for each MiB of new pages: 1,300 to 1,700 MiB/s |

Linux 7.3 sent one READ for each such call. The writer's mount used 2.3 ms of CPU for each MiB, 29% of it in copies. A buffer that is not aligned
spans 257 pages, so the kernel splits each write in two, and the mount joins them again. The disk was the limit, so nothing was changed.
The first stream of a new mount reads only about 480 MiB/s, as in 0.2.1. That was not investigated.

## Tiny calls

xfstests generic/069 makes 3 million appends and reads of 4 bytes. Each is one kernel request and no server request. An append took 14 to 120 µs,
depending on the machine's load, and 29 µs with the busy waiting of 0.2.1. In a slow run, 62% of the mount's samples were in the scheduler, and no function of
its own had 1%. Only the kernel's write-back cache would save the request, and it takes the size away from the mount.

Beside a writable mapping, each direct READ started a thread for its reply. With pooled threads, the mount's CPU time for such a read is 2.6 times that of
an ordinary one, instead of 4.5 times.
