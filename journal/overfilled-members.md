# Overfilled members

## Problem

Two simulator scenarios on a 16 MiB volume failed on seeds that had not been run before. Failures in seeds 4100 to 4139:

| Build | `interleaved-removals` | `removal-of-remote-chunks` |
|---|---|---|
| 81771e1 | 0 | 1 |
| 09accbc, in which a leader applies before its own sync | 4 | 1 |
| eb6a55c, with the grace period of 34 s | 4, the same seeds | 1 |
| With the four changes below | 0 | 0 |

The first guesses were the longer grace period, and leases that count as uses of a file. Both were wrong: in traces, the unlinked
files were freed after 5 to 6 s. All causes were in the storage engine.

## Causes

The changes were made in this order, and each row's result includes the rows above it.

| Cause | Change | Result |
|---|---|---|
| A leader applied entries before its sync on a nearly full disk. Their payloads were not charged, and the disk filled. Freeing needs an index flush, which waits for that sync, which needs space. This was deduced from the code, not traced | It applies early only while it is not short of space, and the unsynced entries take at most 1/8 of the writable space | Seeds 4104 and 4107 no longer keep 16 MiB after all files are deleted |
| The ballast grows with the data, at the next measurement. After a fast fill it took 256 KiB from a full volume, so 140 removals made space for 116 creates | Its remaining growth is subtracted from the capacity in advance | Seeds 4103 and 4208 no longer fail with `ENOSPC` |
| The leader admits writes by a follower's last report. It sent 4.5 MiB to a follower with 1.4 MiB free and 14 MiB of garbage. The log filled that disk, and no pass freed anything | A frame that fits once garbage is freed waits up to 2 s, instead of taking the last 1/4 of the reserve | Not enough: the follower freed only 512 KiB in 2 s |
| The engine counted unsynced entries as allocated, and the reclaimer did not. So an urgent pass ended after one segment | The reclaimer counts them too | `removal-of-remote-chunks` passes seeds 4100 to 4399 |

## Not done

- The leader could subtract what it has sent since a follower's report. That was not tried: a follower that catches up needs the wait anyway.
- A ballast that was deleted is not subtracted, so its recreation still lowers the usable space.
- If another program fills the disk while applied entries are unsynced, their sync depends on the ballast.
- Nothing was measured on a real disk.
