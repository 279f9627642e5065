# The block map

## Problem

`st_blocks`, `SEEK_DATA` and hole punching used the inode's list of reserved chunks. That list has a resolution of 1 MiB, never shrinks,
and joins gaps beyond 256 intervals. A file of 1 TiB with 1,000 written blocks counted 761 GiB, and `SEEK_DATA` asked for each MiB of a
joined gap.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A byte counter, changed by what each chunk write reports | A client that dies after its chunk write leaves it too low, and tools skip a file with 0 blocks. It does not help `SEEK_DATA` |
| Ask the sets which chunks exist | A broadcast for each `stat` |
| One record for each chunk, in the inode's slot | A million records for a dense TiB, which a truncation must remove |
| **Ranges of 4 KiB blocks in the inode's slot, with the first range in the inode** | A dense file has no further record, and a sequential writer sends no further request |

The same file now counts 4 KiB for each block, and a mount walks its 1,000 extents in 0.1 s.

## Never too few blocks

Bytes below the file size are visible when they reach their chunk, before the inode hears of them. So the map must have them first.

- Without a lease, the reservation adds them.
- Under a lease, a write into a hole below the size makes a reservation of its own. That is a third commit, which we did not measure apart.
- A leased write beyond the size is added by whichever request raises the size over it, even if the write is unfinished or has failed.
- A hole removes only the blocks of chunks that it has cleared in its current epoch, and that no open write has reserved meanwhile. Under
  continuous writes that would free nothing, so the leader lets holes and writes take turns.

A truncation can cover millions of ranges, and removing them before it commits would hide data. Merging them does not. So each attempt
merges 1,024 ranges and is proposed again, until the rest fit in one log entry.

A file of disk format 2 gets its first map from its reserved chunks. Counting its real blocks would take a request for each of them.

## `fallocate`

A truncation to a greater size fences the open writes and cuts them at that size, so it would shorten a write that ends beyond the range.
`fallocate` instead raises the size as a write's publication does, and cancels only a pending append.

It reserves nothing. Every write goes to a new position in the log of whichever set owns the chunk, so space that was set aside once would not
cover an overwrite.

## Files without a map

Seeking by reserved ranges alone was a regression for files of 0.2.1. One with 4 KiB in each of 40 MiBs showed 39,948 KiB of data, against
160 KiB in 0.2.1. `fallocate --dig-holes` changed nothing, since no MiB was all zeros. The client now asks the chunks of such a file, with
the blob ranges that replica reads use, and finds 160 KiB again. The first change of the file still makes a coarse map: an exact one
would take a request for each chunk within that write.
