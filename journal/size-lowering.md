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
watcher after 15 s. `FUSE_EXPLICIT_INVAL_DATA` limited the lowering to the pages beyond the size, until [cached reads](quiet-files.md) excluded that flag.

A growing truncation does not wait if no page from the lowered size on is cached. Under AddressSanitizer and load, the test of that case got `EBUSY` once,
probably because a fault on the first page had read ahead. A variant that loads from the last page failed in its first run without a sanitizer.
So after 20 ms the truncation removes those pages itself. Only a modified one still makes it fail.
In that variant, about half of the rounds take 2 s in both calls. The cause is not known.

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

## Replies that no own thread applies

Four cases depended on time. One was a reproducible fault: beside `futimens` in a loop, `sendfile` missed another mount's completed append.
`fuse_do_setattr` writes the reply's size even without `ATTR_SIZE`, and so undid the raise. The functions from here on are those of Linux 6.12.

| Case | Now |
|---|---|
| A SETATTR without a size, or a LINK | Its caller holds the inode's lock, so it counts as a truncation: growth waits for that lock |
| `O_TRUNC` | `fuse_open` sets the size to 0 without the inode's lock. Without `FUSE_ATOMIC_O_TRUNC` it is an ordinary SETATTR. That costs one more kernel request |
| A reply between a writer's late raise and the next pass | The mount makes the kernel discard it |
| The wait for a truncation's lock ends after 1 s, because the next holder can wait for the growth | The size rises, which releases that holder. Content beyond the old size, and the acknowledgement, still wait for the lock. The raise is then repeated |
| The own thread cannot lower the size, and an application's reply does | The mount records the thread. Content beyond that size waits until the thread has returned, and fails after 3 s |

A thread has returned once it sends another request for the file, sleeps interruptibly, stops or ends. `truncate_pagecache` sleeps only uninterruptibly.
Delaying growth for such a thread was rejected on paper: it can wait for the inode's lock, whose holder waits for the growth.
Its CPU time is no evidence either, because removing many pages takes any amount of it.

## Closed files

During a truncation, Linux 7.3 gives `stat` the kernel's size. The mount assumed that this was the size in one of its last two replies. But the kernel
discards any number of overtaken replies. With six threads in `fstat`, its size was smaller than a result that had already been returned.

The mount now remembers whether a closed file's size may differ from the kernel's. If so, the kernel discards a LOOKUP's attributes. A GETATTR first
corrects the size as for an open file, through a handle without a watch. A truncation gets such a handle too, so no late raise undoes it.
An unchanged size costs nothing, and a changed one needs no watch. No caller has to be identified, which saves a read of `/proc` for each GETATTR.
The first version still failed the test: a reply could have a size whose raise was pending. It now waits for that raise.
Unconfirmed replies are remembered across `close` and `open`.

## What still depends on time

Neither case was observed, and neither has a proof that it must remain.

- No path leads to the mount, and the caller of a SETATTR does not run for 1 s after its reply while another client extends the file. The kernel then has
  the old size until the next `stat`. No data is lost. Withholding the acknowledgement would fail other clients' writes beside any busy thread.
- The mount remembers the replies of at least 4,096 closed files. A caller would have to stay inside one reply while that many others are used.

## Two stalls on Linux 6.1

The lowering's GETATTR waited for a truncation of the file, which waited for the pass, which waited 1 s for that GETATTR. That could slow
`StatNeverGoesBackwardsDuringATruncation`, and is removed. It is not confirmed as the cause. No cause was found for
`QueuedAppendsKeepTheirPositionsWhileTheMountIsStopped`.
