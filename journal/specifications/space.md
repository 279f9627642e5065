# Space: specification

The rules and limits of release 0.4.0, case by case. [The manual](../../docs/space.md) has the overview.

## A full set

A leader charges each log entry its data and the records that it reads, and admits it only if that fits on every live member.
The entry's class decides how much of the reserve it may use.

| Class | Changes | Limit |
|---|---|---|
| New data | A create, a link, a write, an extended attribute, an ACL, a move's batch | Leaves the whole reserve |
| Rewrite | `chmod`, `chown`, `utimens`, `rename`, `fallocate`, a lock, a file's first page lease, a read lease, an access time | Leaves 3/8 of the reserve free. Longer names, and names from other sets, may keep 1/8 of it |
| [Writeback](#writeback-of-mappings) | The stores to a shared mapping | May use 1/4 of the reserve, and keep 1/16 |
| Partial removal | `removexattr`, the unlink of one of several links, any unlink, truncation or hole that frees less than it copies, and a change of a page lease that copies over 8 KiB | May use the whole reserve |
| Removal | Any other unlink, `rmdir`, truncation or hole | Never refused. Without free space, it waits while the records of unlinked files exceed 1/4 of the reserve |
| Completion | The later steps of an admitted change, the renewal or release of a lock or lease, garbage collection, a recovery | Never refused or delayed for space |

These limits lie above the space that is kept to compact the index. A member can lack that space, as beside another program's files, or briefly after thousands of rewrites.
A rewrite then leaves 3/4 of the reserve free, and a partial removal 1/2.
Beyond that, the unlinks among the partial removals may copy 1/32 of the reserve in all, until a change fits again.
One follower with under 1/4 of its reserve free does not limit the records of either class while the other two members are live. It can then fall behind.

A change copies its inode's whole record, with the extended attributes, and a change of a name copies that of its directory. An unlink may copy 8 KiB more than it frees.
Only whole blocks before the file's first hole count as freed by a hole. If the hole ends beyond the first MiB, neither that MiB nor the first and last of its other chunks count.

A refused call gives `ENOSPC`, a lock `ENOLCK`, and a page fault `SIGBUS`. Without a watch or a read lease, a client only caches less.
An access time that does not fit is [deferred](../bug-reads-stop-full-set.md) without a wait.
Before it refuses a change, the leader waits for space that is about to return:

| Situation | The change |
|---|---|
| It fits, but garbage is in its way | Waits until the garbage is freed. Fails with `ENOSPC` after 10 s without progress |
| It will fit once unlinked files are freed, with their chunks on this set | Waits |
| It may fit once chunks that were partly removed before it are compacted | Waits |
| It will fit after an overdue compaction of a member's index, and that compaction fits | Waits |
| It fits on the leader, and another live member has yet to apply earlier changes | Waits |
| The set became full less than 3 s ago | Waits, because a file system can free blocks late |
| Otherwise | Fails with `ENOSPC`. A create [tries other sets](architecture.md#inodes-away-from-their-entries) first |

Waiting writes of 64 KiB or more proceed in the order of their arrival. A write that still does not fit 40 s after its start fails with `ENOSPC`.
That time includes failovers, every set that a create tries, and the wait behind other appends.
It starts again for each MiB of a `splice`, of an asynchronous write, and of a write whose caller the mount [may not trace](../../docs/mount.md#permission-to-trace).

If the hole that removes a refused append's chunks is refused too, they keep their space until the file is truncated or removed.

A write to a chunk with 128 extents also needs space for the holes under 16 KiB between them, up to 1 MiB. So does a hole inside one of its extents.

On disks below 512 MiB, small writes may keep a move's batch waiting instead of refused. That has not been observed.

A refusal writes no log entry, unless the client has had no reply from that leader yet. A refused request never takes effect later.

A write needs one request for each 1 MiB chunk. A mount and `shoal_pwrite_ordered` send them in order, and return a short count if a later one is refused.
The count ends at the file's end if the part beyond it has stalled and then finds no space.
`shoal_pwrite` is never short: after `ENOSPC`, any of its other chunks may have been written. As on ext4, the same holds for an asynchronous write of over 1,020 KiB.

### Writeback of mappings

A refused writeback [loses stores](page-cache.md#lost-stores), so a full set admits it to the reserve.

| The writeback, within one chunk | Its part of the reserve | Beyond that part |
|---|---|---|
| Only overwrites stored bytes | 1/4, less what holes and names have kept | Waits for the space of earlier overwrites, oldest first, up to `request_timeout`. Fails with `ENOSPC` after 10 s without progress, unless garbage is in its way |
| Fills a hole, also one from `fallocate` or between 128 extents | 1/16, less what holes and names have kept | Waits or fails as a write does |

A new leader does not know how much of the used reserve is kept by holes. If stores to holes depend on that, they and all overwrites wait while earlier overwrites are compacted.
What remains after 10 s without progress, or after 40 s, counts as kept by holes.

The kernel reports no store to the mount, so a page fault raises `SIGBUS` if a store after it could not be saved:

| Page fault | Raises `SIGBUS` if |
|---|---|
| In a hole, or in a block of zeros of a sparse file, by a process with a shared writable mapping of the file | The page's set is full, and its share of the file's holes exceeds what they may keep. A mount asks each set at most once a second while it has space |
| A mount's first in a file that it has open with `O_RDWR` | Other data, such as another program's files, has taken the overwrites' part on the set of the inode |

Both include loads, and `mmap` with `MAP_POPULATE` blocks until there is space. A process that the mount may not trace is assumed to have such a mapping.

Once a writeback has needed the reserve, and while the reserve is in use, a chunk is compacted if that frees any space. A store to one page can then cause a copy of 1 MiB.
The set also rewrites each chunk that was written in several pieces, which slows its other writes.

Stores to holes beyond their part are still lost if their pages were cached before the set filled, while it did not answer for 2 s, or for a process without such a mapping.
Overwrites are lost if another program's files take their part after the first page fault, if a rebuild keeps their garbage for longer than `request_timeout`, or on a disk below 512 MiB.
`msync` and `fsync` then give `ENOSPC`, as on ext4 over a full thin-provisioned device. To avoid that, keep space available on every set, and write a file before you map it.

## When space returns

| Cause | Usable after |
|---|---|
| An overwrite, a hole, or a truncation within the first MiB | At once for the earlier writes that it covers whole |
| A part of an earlier write | About 1 s after the chunk's last such change, if its dead bytes reach 4 KiB and 1/8 of its live bytes |
| Any other truncation | About 2 s |
| The unlink of a closed file | About 6 s |
| The last close of an unlinked file | About 8 s |
| A new replica set | The first move. A set moves no more bytes at a time than it has available, but at least one slot |

The leader remembers which clients received a file's attributes, or a [watch](page-cache.md#watches) of it, in the last 45 s. After the unlink it asks them whether they have
the file open, and frees it once all have answered no. A client that disconnects or unmounts says so, and is not asked.
A planned handover and a move pass this knowledge on, and the 6 s start again.

In the cases below, the leader instead frees the file 34 s after its unlink or the last renewal of a handle. Writes to that set wait
meanwhile. The 34 s start again when the set changes its leader or acquires slots, and for those slots while their source is silent and the store has not recorded their move.
They cover a client's outage of 20 s, the 4 s between its renewals, 4 s to reconnect, and the difference of the clock rates.

- One of those clients does not answer: it is cut off, was killed, or exited without `shoal_disconnect`.
- The file was leased through a [proxy](caching.md#lease-proxies) in the last 45 s.
- The leader that served the file failed in the last 45 s, and the file is older than that failure.
- The file moved in the last 45 s, and the handoff took over 2 s or spanned a change of the source's leader.
- In the last 45 s, the file's former set was silent for 4 s before the store had recorded its move.
- The set recorded over 262,144 uses of files within 45 s.
- The file has at most 1 MiB, and the set's unlinked files hold under 0.1% of its available space.

## Limits

- A set estimates its part of the unlinked files' chunks from its share of the slots. It may refuse a write that would fit later.
- A file that is closed after its unlink makes writes wait only from 5 s after the last renewal of its handle.
- The log that a lagging or dead member needs keeps its garbage: up to 4 GiB or 1/8 of the disk. It is dropped once writebacks have waited 3 s for that space, and the member is then rebuilt.
- A member frees nothing while it is the source of a rebuild.
- Removals override both of these once only 3/8 of the reserve is free.
- Space in the index, as for extended attributes, returns with a compaction. Writes wait only for an overdue one:
  if overwritten values exceed 1/4 of the index's live data and 1/4 of the reserve. Deleted values, and those that a smaller one has replaced, do not count.
  A nearly full server starts one once 1/32 of its keys have changed. After fewer changes it waits 1 s for each 4 MiB of the index, and at least 10 s.
  A disk that 0.2 has filled can lack the space for that compaction until files with content are removed.
- After a restart or a move, partly removed chunks are found only once under 1/8 of the set is available, at up to 10,000 records a second.
- A write beyond the first MiB fails if its chunk's set is full, whatever other sets have available.
- If another program exhausts a member's [emergency ballast](storage.md#freeing-space), the set can refuse writes until some of that program's files are removed.
- A slot moves whole. With 333 full sets of 15 TB, the first move to a new set carries 76 GB.
- A set that is down counts in `df` with its last answer, or not at all if the surveying leader has none.
- Files that are being moved count on both sets.
- After an upgrade from 0.2, `df -i` is low until each set has counted its inodes, 2,048 for each log entry.
