# One rule admits every log entry by space

Figures are single runs on a 32-core machine at a load average of 50 to 120. Counts are reliable, durations are not.

## Problem

Admission had three lists of operations: those that take space, those that enlarge the index, and those that copy a record. Whatever no list named was free.
Page leases on 1,300 files with a 50 KB attribute filled all disks, and every unlink then timed out (`storage/holes-stop-full-set.leases`).

## Decision

`MutationProposer` runs the stages of `admission_stages.cc`, of which space is one. An entry is charged its data and the stored size of its read set, and its descriptor names a class.
`SpaceBudget` has one table of limits. `LeaderContext::propose` applies the same rule to the leader's own commands, of which only a read lease's mark can be refused.
`SpaceGate` only decides between waiting and refusing. With more than one reserve of usable space, an entry costs one comparison and reads no record.

Deleted: `record_copies`, `may_enlarge_index`, `admit_to_reserve`, the advance for unlinked files, the second class of writeback, and the leader's memory of its last removal.

| Question | Option | Result |
|---|---|---|
| Limits | One floor of free space for each class | Reasoned, not built. Free space includes the room to compact the index, which new data must leave and a `chmod` may use. It also cannot tell garbage from live data |
| | **Limits on live data, garbage, growth and records** | One table with five columns |
| Holes beside overwrites | Nested parts of the reserve, as before | Overwrites, whose space returns, took the part for holes |
| | One queue for both, and a counter of growth | `overwrites-take-reserve-of-holes` passed, but took 73 s |
| | **The same, with holes first in the queue** | 32 s |
| The log for a dead member | Each member drops it when its free space is low | Passed the fault test, but failed `EngineFullDiskTest.RetainsTheLogForALaggingReplica`: a full set without any mapping would rebuild a member after a short restart |
| | **The leader drops it after writebacks have stalled for 3 s** | Passes both |
| A lagging member | Wait for any member that lags | Reasoned: `hung-follower-delays-creates` forbids it |
| | **Wait if the change fits on the leader** | Covers truncations and failovers without a record of removals |
| Stores that cannot be saved | Refuse every writable lease on a full set | Reasoned: it would kill programs whose overwrites are saved, as in `small-tails-exhaust-writeback-reserve` |
| | **Refuse it if the file's holes, or any writeback, cannot fit** | `SIGBUS` at the first fault. Loads get it too, since the mount cannot tell them from stores |

Requests under an existing page lease are refused only if they copy over 8 KiB and no writeback would fit either, because the client takes a refusal for the loss of the lease.

## A new leader measures growth

`caches/overwrites-take-reserve-of-holes` failed in 3 of 6 parallel runs at a load average of 200. Garbage and a lagging member's report were wrong guesses: both only delayed the store.
Exactly the failing runs had an additional election. The counter of growth is not replicated, so the new leader counted the overwrites' 6 MiB as growth, against a limit of 2 MiB.
The counter falls with the used part of the reserve, but further overwrites took whatever the compactions freed, and the store was refused after 3 s.

| Option | Result |
|---|---|
| A new leader assumes no growth | Reasoned: each failover would give holes another 1/16, and four would take the overwrites' whole part |
| Replicate the counter | Not built. It avoids the delay and the timeouts, but needs a field in the commands and the set's state, and a first value after an upgrade |
| Every new leader of a full set measures first | Reasoned: it delays overwrites even if nothing is stored to a hole |
| **Overwrites wait while a store to a hole depends on the assumed growth** | The variant `failover` failed 3 of 3 runs before, and passed 4 of 4 after. With a paused leader, 2 of 2 failed before and 3 of 3 passed after |

Growth is confirmed at most once in a term, so stores to holes that do not fit cannot starve overwrites.
If compactions stall for 10 s, or need over 40 s, the remaining dead bytes still count as growth until they are freed.

## Extended attributes stay in the inode's record

A set lacked the space to compact its index, with 45 MiB free. Each group of files then got a `chmod`, in this order:

| Attribute size | Accepted | Seconds | Free MiB afterwards |
|--:|--:|--:|--:|
| 0 | 1,300 of 1,300 | 1.5 | 46 |
| 256 | 1,300 of 1,300 | 1.1 | 46 |
| 4,000 | 1,300 of 1,300 | 1.4 | 42 |
| 50,000 | 683 of 1,200 | 36.7 | 11 |

All 100 unlinks that followed succeeded. So the charge suffices for safety, and attributes of up to one block cost little. Keys of their own would only avoid the last row's refusals, for a migration.

## Cost

`shoal bench publish` with 64 clients on one set. In a profile of the servers, the space stage has 0.27% of the samples, the refusal fence 0.2%, and all stages 1.8%.
Alternating runs gave 2,791, 8,825 and 2,676 publishes a second for 69df01d7, and 3,454, 5,877 and 3,244 for a build with this and other changes. The machine's load hides any difference.

## Not moved into the descriptor

`list_changed_keys` stays in `protocol/`, because the client applies the same function to its own cache.

## Changed tests

| Test | Change | Why |
|---|---|---|
| `caches/mapped-stores-exhaust-reserve` | One load from the sparse file precedes the filling of the set | A later first fault now raises `SIGBUS`, and the stores would not take their part |
| `caches/full-set-loses-stores-to-holes` | Passes unchanged. Its marker moved to the new variant `leased` | That case remains |
| `storage/refused-write-changes-content.library` | Calls `shoal_pwrite_ordered`, and also checks the content after a short count | `shoal_pwrite` never promised what it checked |
| `RecordCopiesTest.ExemptsOnlyAHoleThatCoversData` | Is now `SpaceCostTest.OnlyAHoleThatCoversABlockOfDataIsARemoval` | Its function is deleted |
