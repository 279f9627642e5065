# The scrub's position and its report

## Problem

The background scrub reads 16 MiB/s, so a pass over 16 TB takes 11 days. It kept its position in memory. A server that restarted
more often than that never verified its last keys. `fsck --scrub` dropped the count of repaired blobs on the server, and printed
"Clean" for a failing disk.

## Where the position is stored

| Option | Cost | Verdict |
|---|---|---|
| A local key in the index | Durable only with a flush. An idle server would write a table file for each save | Not built |
| A file of its own | A second checksummed format, with its own cases for torn writes, erasure and a full disk | Not built |
| A random first key after each start | No state, but no complete pass and no progress to show | Not built |
| The superblock | Two syncs on the log queue every 10 s during a pass. At 1 ms a sync that is 0.02% of the time (computed, not measured) | Chosen |

## Faults of the same kind, found by reading

- A repair was in the index's write buffer only. A crash undid it, which a saved position would have hidden for a whole pass.
  The index is now flushed before the position is saved, and before `fsck` gets its answer.
- A blob counted as repaired once a peer had supplied it, even if the copy could not be stored. It now counts once its location
  has changed.
- `fsck` repeats a comparison while a member lags. The repetition finds nothing to repair, so the counts of all attempts are added.

On a running cluster `fsck` first reported 22 repairs and the status 24, because the background pass ran at the same time. A
requested pass now includes every repair made while it runs, and two concurrent repairs of one blob count once.

`fsck` exits with 0 after a repair, because no fault remains and scripts stop on any other code.
