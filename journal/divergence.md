# Finding diverged replicas, and unreadable data

After a rollback had overwritten commits, the old leader logged a conflict and went on. The status said healthy, and the namespace
depended on who led. Only `fsck` compared states, and nothing acted on its result.

## Comparing in normal operation

| Option | Verdict |
|---|---|
| An incremental hash of the whole state | Not built: every write would have to read the value that it replaces |
| A stored hash chain of all writes | Not built. Members stop for an upgrade at different applied indexes. A release that reaches the same state by other writes would then take them out of service |
| A periodic digest | Not built: it scans the index, so it would be rare and late |
| **Running sums of the writes, in memory, as the trigger for a digest** | 11 to 13 ns to hash a write of 144 bytes (three runs, load average 50); at most 256 KiB; no new message |

Sums, unlike a chain, can be compared over any range that both members know, so restarts and rebuilds need no alignment.
A false alarm costs a digest and no member. The verdict is the same code as for `fsck`. The simulator fails on any alarm.

## Two members that differ

With the third down, neither has a majority. Trusting the leader can take out the good member, and then the third when it
returns. Taking out both leaves no way back. So the leader logs the dispute in the membership, and no leader serves until a
comparison finds a majority.

## Unknown commands

An unknown command was applied as a refusal or as nothing, which is a silent divergence. The state machine now decodes a command
before the entry begins, so the state stays at the previous entry and a later release can go on from it. Unknown fields inside
a request do not count: any client could take a set out of service with one.

## Entries of an earlier release

At an upgrade, one member has applied an entry that another replays. To check that both end up equal, the simulator of 0.2.1
wrote each set's commands with a digest of its whole store after each, and this release replayed them: 400 random seeds and
4 of each directed scenario, 474,614 commands. After the fix, 1,200 more seeds (1,254,704 commands) showed no difference either.

| Difference | Sets that differed | After the fix |
|---|---|---|
| `finish_widening` reached the same records with one more write. During a move every write gets a number in the change log, which is replicated state | 4 | 0 |
| A purge that stops between two tables stores the next table as its cursor, and two tables are new | 0; found by reading | Unit test |

Neither the fixtures nor an upgrade of a cluster that was killed during a rebalance showed them. Repeat the replay for each release.

## Unreadable data

Only a failed checksum marked a generation as damaged, so `EIO` stopped the server at every start. Treating every I/O error as
damage was rejected: `EMFILE` on three servers would discard three replicas. Only reads count, with the errors by which a device
or a file system reports lost data. RocksDB keeps the error number only as text, so a test makes a real table fail with `EIO`.
