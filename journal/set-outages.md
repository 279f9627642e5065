# One set's outage stays with its own files

## Problem

With one of four sets down, 23 of 100 `mkdir` calls in a healthy directory hung, because their random home was on that set.
Through a mount, each then held the kernel's lock on the parent. Decisions were collected in batches that failed as a whole:
three that needed the failed set kept 200 others in the simulator.

## Knowing that a set is down

| Option | Verdict |
|---|---|
| The controller lists failed sets in the layout | Not built. It takes seconds, needs the configuration store, and misses a client's own partition |
| Ping the home before each `mkdir` | Not built. One more round trip, and the set can still fail just afterwards |
| A short timeout on the step | Not built. It would multiply the requests of an overloaded volume |
| Give up when the search for the leader has failed for 300 ms (chosen) | It adds no request while sets answer. A slow leader still answers probes |

An abandoned step can still be prepared later. It locks only an inode that nobody knows, and recovery aborts it.

All 100 calls now return, the slowest after 366 ms.

## Everything that calls another set

| Work | Before | Now |
|---|---|---|
| Collecting decisions | Stopped | Skips those that the failed set needs |
| Rename, unlink or `rmdir` towards the failed set | Left an intent that blocked `stat` and listings of the healthy directory | Pings first, unless the set answered within 500 ms |
| Freeing and fencing chunks | 10 s for each affected file, 8 at a time, ahead of all others | 10 ms for each |
| Attaching to a directory whose home is down | Held the request and its payload for up to 20 s | Refused, and the client repeats it |
| Reporting directory times | Sent the healthy homes' times again every 10 s | One request for each set; the rest waits in a map |
| Widening | Each directory pinged every set; a large one froze | One round of pings; no freeze |
| Renewing handles, the controller's usage survey | Separate for each set, or bounded by a timeout | Unchanged |

## Files with chunks on several sets

At first a deleted file with one chunk on the failed set kept all its chunks. The leader now trims those of the reachable sets. It
remembers that in memory, for at least 65,536 files, or each round would log the same removals again. A logged record of the progress
would only save one idempotent repetition after a failover.

## What remains

- A transaction that the failed set was deciding keeps its intent, since it may have committed. So does one that starts within
  500 ms of that set's last answer.
- A move to the failed set is never cancelled, so its source keeps logging the changed keys of those slots.
