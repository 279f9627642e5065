# Rename and the other operations that span sets

## Problem

In a wide directory of N sets, a temporary name and its final name are on different sets (N-1)/N of the time. The rename
must show one name, never both and never neither, with any party killed at any step. It is on the main job's critical
path, under the kernel's directory lock.

## Options

The first two were compared on paper only.

| Option | Serial commits | Why not |
|---|---|---|
| One coordinator service | 3 or more | A central server |
| The source's leader drives, with a coordinator record | 2 | The same hops as a client driver, but every server needs the client's planning: hints, directory layouts, ancestor walks |
| Both sets prepare in parallel; committed when both have | 1 | Chosen when the client knows the inode; see below |
| The client prepares, the last participant decides (chosen) | 2 | |

The client holds nothing that recovery needs. Each intent names the decision slot, which alone commits or aborts.

## Parallel commit

A mount knows both entries from the kernel's lookups, so it can send both steps at once. The source step verifies the
inode id, and any refusal falls back to the serial form: an error from two checks at different times might be true of no
single state.

| Variant | Verdict |
|---|---|
| One slot decides after both prepares, and the other resolves after that | One commit record, but a reader of the second slot waits for two more commits |
| Both slots resolve at once, and each keeps a commit record until the other has resolved | Chosen. A slot with no intent and no record may abort, so recovery is one request to the other slot |
| `mkdir` in a narrow parent, too | The entry needs the new inode id, which only the home's log can issue |

It logs four entries instead of three, so the library's publish, which looks nothing up, stays serial. The commit's
timestamp can equal an intent's, so a listing now also waits for intents prepared exactly at its timestamp.

Idle 32-core machine, 4 mounts, three alternating runs; a quarter of the files cross sets.

| | Serial | Parallel |
|---|---|---|
| Renames a second | 1,824, 1,898, 2,052 | 2,239, 2,249, 2,315 |
| Unlinks a second | 666 (disturbed), 2,198, 2,334 | 2,649, 2,923, 2,935 |
| One thread's rename across sets, p50 ms, loaded machine | 3.6, 3.4, 3.6 | 2.2, 1.4, 2.1 |

## What the first sketch got wrong

- **Refusals must be logged.** A leader that answers "conflict" or "no space" from memory lets a delayed duplicate of the
  same request succeed later, after the client has aborted the other participants. Every outcome from which a client
  concludes "it did not happen" is now a log entry with a retry record.
- **A prepare needs a retry record too.** A duplicate that arrives after resolution would create the intent again, and the
  commit record, if still there, would apply it twice.
- **Errors found under intents can be wrong.** `ENOTEMPTY` is right only if the name was still locked when it was found.
  The client asks the decision slot whether the transaction was aborted meanwhile; that is a read, on error paths only.
- **Retry records must not be purged with a moved slot.** A lane's record also refuses its earlier requests, which may
  concern slots that stay.

## Retry records

One record for each request would be 30 million records a set at 50,000 requests/s and 10 minutes of retention. One for
each lane of a session is overwritten in place, and mostly absorbed by the write buffer. Old records go behind a logged
floor on the set's clock. A request below the floor is refused, and the client, which knows by its own monotonic clock
that less than half of the retention has passed, sends it again with a new stamp. Wall clocks decide nothing.

## Cycles

A directory move holds shared locks from the destination up to the root, or to the source's parent. Going only to the
common ancestor needs the source's chain locked as well, which is no fewer locks in typical trees.

## Keeping the rename on one set

`hash_name` gives common temporary names the slot of their final name. A publish is then three log entries instead of
five, and the inode stays with its entry, so `stat` and `unlink` need one set. Random temporary names still cross sets.
speed.md has the figures.
