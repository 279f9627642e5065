# Lowering the kernel's size without losing writes

## Problem

Acknowledged writes became zeros beside another mount's truncation: direct ones in 1 of 49 runs, and cached ones in every run. After a file
shrank and grew, the extending write could stall for 2.9 s and return before another mount had the size.
[page-cache-deadlocks.md](page-cache-deadlocks.md) has the earlier attempts. Kernel functions are those of Debian's Linux 6.1.

Any reply that changes the size makes `fuse_change_attributes` set it, and then call `truncate_pagecache` without the inode's lock. That waits
for the last page's lock, and zeroes the page beyond the size. If the file has grown meanwhile, a store saves the zeros.

Reading the code against that rule showed these gaps. Which of them caused the 1 of 49 was not isolated.

| Gap | Now |
|---|---|
| A lowering that slept for 50 ms counted as finished | Growth waits until its `statx` has returned |
| A sleeping thread counted as having lowered the size, even if the kernel had discarded the reply. An application's `stat` lowered it later | A second thread reads the kernel's size |
| Another caller's reply could overtake a lowering or a raise | The mount makes the kernel discard it |
| A writer raises the size to its end after the reply, possibly after a lowering | Each pass checks the size until the writer has slept |
| The mount's own truncation zeroes the page after its reply too | Growth waits until the inode's lock has been released |
| A growing truncation did not wait for a lowering | It waits |
| A failed truncation dropped the lowering that it replaced | The lowering resumes |
| A READ could fill a writable page beyond the kernel's size | The size is raised first, or the content is clipped and the page is removed before growth |

## Waiting without a cycle

The lowering can wait for a READ, the READ for a page that the writer has pinned, and the writer for this mount's acknowledgement.

| Option | Result |
|---|---|
| Lower the size with a short READ, which zeroes nothing | Rejected on paper. That READ needs the pinned page |
| The leader refuses growth until every lowering has ended | Rejected on paper. The state must survive a failover, and every write path must handle the refusal |
| Never write back beyond the lowered size | Rejected on paper. Loads would still see the zeros |
| A deferred acknowledgement (chosen) | After 20 ms the watcher defers. The writer releases its pin, and repeats `NOTIFY_WATCHERS` until no watcher defers |

The leader keeps no new state. Writeback never waits for a deferred watcher, so no recall does. A watcher also defers a shrink until its
lowering has returned, unless a request may be blocking that. A call that follows the truncation then meets no lowering.

A truncation holds back writeback, for which a lowering can wait. So a growing one fails with `EBUSY` after 3 s, and a writer gives up on a deferring
watcher after 15 s. `FUSE_EXPLICIT_INVAL_DATA` limits the lowering to the pages beyond the size. The kernel ignores it with the option `page_cache`.

## Cached writes

From Linux 6.6 on, every writable descriptor uses direct I/O. Before that, `fuse_fill_write_pages` unlocks a valid page before it sends the WRITE,
so the bytes can be zeroed before the mount reads them. Such a WRITE fails with `EBUSY` if it has a zero in the range that a lowering zeroes.
That applies until the lowering has returned and an own thread has acquired the inode's lock. The write can also hold the lock of the page for which the
lowering waits, so it fails after 250 ms.

## Results

Failed runs on Linux 7.3, four at a time on 2 cores, at a load average of 50 to 80:

| Test | Before | After |
|---|---|---|
| `AWriteBesideATruncation...` | 16 of 16: 11 lost data, 5 had an old size | 0 of 16 |
| `AnExtensionAfterATruncation...` | 5 of 16 had an old size | 0 of 21 |
| `ACachedWriteIsKept...`, with cached writes forced as before Linux 6.6 | 8 of 8 | 0 of 16 |
| `ADirectWriteIsKept...` | 0 of 48, six at a time | 0 of 24 |

The original direct test was a poor reproduction: it passed 48 of 48 runs before the change. An append by a second mount beside a third
mount's truncation, with a thread that faults on the page, is a reliable one.

Two first versions could starve, as a review showed. Every READ was repeated while any raise was pending, which continuous appends keep true.
Every `stat` waited while a runnable writer's size was being checked.

## What still depends on time

Each of these needs a thread to stay inside `truncate_pagecache` while the file grows, its page is filled and a store modifies it. None was observed.

- If the own thread cannot lower the size within 1 to 2 s, for example after a lazy unmount, an application's reply lowers it.
- A reply can come between a writer's late raise and the next pass.
- Replies from before the file was opened are not tracked. Nor are those to `O_TRUNC` and to a SETATTR without a size, which the kernel never discards.
- The wait for a truncation's lock ends after 1 s without a READ or writeback of the last page, because the lock's next holder can wait for the growth.

## Two stalls on Linux 6.1

The lowering's GETATTR waited for a truncation of the file, which waited for the pass, which waited 1 s for that GETATTR. That could slow
`StatNeverGoesBackwardsDuringATruncation`, and is removed. It is not confirmed as the cause. No cause was found for
`QueuedAppendsKeepTheirPositionsWhileTheMountIsStopped`.
