# Deadlocks between pages, sizes and page leases

## Problem

`StoresAreKeptWhileTheSizeRisesAndFalls` hung for minutes, with the mount's own threads waiting for a page's lock. On Linux 6.1 it also
lost stores, and `msync` failed with `EIO`. The kernel functions named here are those of Debian's 6.1.

## The wait-for graph

A pass is one run of `synchronize_once`. Growth is its raising of the size. The tail is every page from the end of the file on.

| Waiter | Holds | Waits for |
|---|---|---|
| READ into the page cache | Its pages' locks | An overlapping local change; its own mount's recall; a page lease; an extending local change and a pass, if the size is wrong |
| WRITE or FALLOCATE | The inode's lock; a cached write's last page; overlapping READs | Safe growth, before it delays READs; a removal; a page lease; watchers; a pass |
| Truncation | The inode's lock; all writeback; overlapping READs | A page lease; watchers; a pass |
| Writeback | The page's lock, if an invalidation began it | Watchers |
| Removal | Nothing | The locks of cached pages, except those of unanswered READs; their writeback |
| The kernel's invalidation after a new size | The inode's lock, after a truncation or direct write | Every page's lock, also those of READs |
| Lookup that lowers the size | Safe growth | The locks of the tail |
| Pass | The next pass | The servers; a removal of unleased pages; own threads, only until they sleep or time out |
| Growth | Nothing | That lookup; a removal of the pages that it may have zeroed |
| LOOKUP, GETATTR, OPEN and a watcher's acknowledgement | A directory's lock, for LOOKUP | A pass and growth. LOOKUP and GETATTR also wait for an extending local change that defers a lowering |
| Page lease | No pin | The holder's recall, or its fencing |
| Recall, or the end of a lease | READs of those pages | Pins; a removal |
| Pin of a change | The recall | The commit; every watcher's acknowledgement or expiry |
| Watchdog | The inode's lock, beside an appender | Page locks and the inode's lock. The mount waits at most 5 s for its raise |

## Cycles

| | Cycle | Remedy |
|---|---|---|
| 1 | A failed read-ahead or an abandoned READ went on, and recorded its pages as cached. A new READ had locked them. Removal → that READ → the recall or append → removal | An answered READ records nothing |
| 2 | A cached write recorded pages that a READ had locked. Write → removal → READ → write | It skips them |
| 3 | Append or truncation → pass → lookup → READ of the tail → that change | A pass defers growth. Changes and READs wait only for a pass |
| 4 | The last close ends the lease, and a new open has new `NodePages`. End → the old removal → a new READ → end | The last close ends the removals, since the next open discards the pages |
| 5 | Truncation with a lost lease, or cached append → pass → removal → the writeback or page that the call holds | The call waits 1 s for that removal |
| 6 | Append's pin → watcher's growth → lookup → READ of the tail → page lease → that pin | At first it ended with the watch's term, within 2.9 s. The writer now [releases the pin](size-lowering.md) |
| 7 | Two truncations → each other's modified pages | Remains. `EBUSY` after 15 s |

Cycles 1, 2, 3 and 5 come from reading the code; the stacks fit 1 and 3. With only those removed, 3 of 176 runs still hung. A dump of the
mount's state showed cycle 4: a READ that waited although its mount held every page. It also showed cycle 6.

| Option for cycle 6 | Why not, on paper |
|---|---|
| Fail the READ, as for read-ahead | A page fault then gives `SIGBUS` |
| Raise the size at once | `truncate_pagecache` later zeroes the appended bytes in the filled page, and a store would write them back |
| Lower the size to a page boundary, and raise it again | A false end of file meanwhile |
| Release the pin at the commit | It would work, but the writer learns of the commit only with the watchers' acknowledgements. It needs a new message |

That zeroing could also hit this mount's own append. The size is now not lowered during an append, and an extending direct write
first waits for a lowering.

## A positional write beside a lowering

These attempts left data loss. [size-lowering.md](size-lowering.md) has the design that replaced them.

`verify_writes_beside_truncations` writes 100 bytes at the size to which another mount is truncating, beside stores to that page.
It confirmed that acknowledged bytes became zeros. A run has 60 rounds. On Linux 7.3, with 8 cores and a load average of 20 to 45:

| Version | Failed runs, direct write | Failed runs, cached write |
|---|---|---|
| Only appends defer the lowering | 11 of 11, within 6 rounds | 3 of 3 |
| Every WRITE or FALLOCATE that ends beyond the new size defers it | 4 of 8 | 8 of 8 |
| Also, the lookup must stay blocked for 50 ms (chosen) | 0 of 12; 1 of 32 on 2 cores | 12 of 12 |

The deferral adds only waits that an append already causes. A watcher's acknowledgement does not wait for the deferred lowering.

The second cause was the rule that a sleeping lookup has passed the tail, unless a READ locks it. In three traces, the page was zeroed
after that rule had let the write begin. Writeback and removals lock the page too. Writeback of the tail now counts as a lock, and every
check for 50 ms must find the lookup asleep. That is a timing assumption, not a proof. It was not measured without the deferral.

| Option | Why not, on paper |
|---|---|
| Wait until the lookup ends | It goes on to invalidate every page, so cycle 6 would include every READ |
| Suppress that invalidation with `FUSE_EXPLICIT_INVAL_DATA` | Not tried. It is thought to exclude `FUSE_AUTO_INVAL_DATA`, which cached reads need |

**Direct writes had a third cause, and still rarely lost data.** In a trace, the lookup had ended before the write. Without the other mount's truncation,
13 of 69 runs on 2 busy cores failed. A READ is probably answered before the writer applies the new size, and writeback then zeroes the page
beyond the old size. That may also explain the three traces above, and may affect appends. With a raise of the size before the READ's reply,
which the mount now makes, 0 of 69 such runs failed. With the truncation, 1 of 49 still failed, for an unknown reason.

**Cached writes still lost data.** `ACachedWriteIsKeptBesideAnotherMountsTruncation/1` reproduced it. In 8 failed runs, 6 WRITEs
already began with a zero when they arrived. So the lookup zeroes the page between the kernel's copy and the request, and no wait in the
handler can help. The other two were probably zeroed later, since a cached write does not wait for a lowering.

| Option for cached writes | Obstacle, on paper |
|---|---|
| Lower the size with a SETATTR, under the inode's lock | A new cycle: READ → lowering → the inode's lock → cached write → the page's lock → READ |
| Fail a cached WRITE beyond the size of a recent lowering with `EBUSY` | Intact writes would fail too. It needs a barrier to know when the risk has ended |

## Writeback before Linux 6.16

The flusher copies a page and marks it clean, so an invalidation does not wait. `fuse_set_nowrite` holds the copy back from before a
SETATTR is sent until its caller has run again. A recall missed such copies, and released their pages.

| Option | Result on an emulated 6.1 |
|---|---|
| Wait for the requests, and 50 ms for the truncating thread | Lost stores |
| Also acquire the inode's lock in an own thread | Lost stores in 2 of 3 runs. The holder can wait for a READ that waits for the recall, so this needs a timeout too |
| A direct read into a null buffer (chosen) | 6 of 6 runs passed, in 69 to 114 s |

`fuse_direct_io` takes the inode's lock only if its range has writeback, and then fails with `EFAULT` without a request. Its return
proves that no copy is left. A probe that blocks is repeated after each writeback. If the mount cannot open its own file, or its
lookup is blocked for 5 s, only the first option applies.

## Results

On Linux 7.3 at a load average of 50 to 90, 40 runs of each variant passed, 16 at a time and a third of them on 2 cores. They took 6 to 14 s.

## Long loads in the promise checker

On 2 cores with faults, a `mapped-store` load was pending for 46 s. Other loads of that page on that mount finished meanwhile, so it
looks like starvation. The period includes two outages, the 12 s until a killed mount was fenced, and 9 s of its own mount's isolation.
With the remedies above, the same run passed and its longest call took 26 s. Two causes are suspected and not confirmed.
`wait_for_conflicts` keeps the order of waiters for only 200 ms. A filled page is kept for at most 50 ms, even if its thread has not run.
