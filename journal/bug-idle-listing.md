# An idle directory stream made a later listing depose leaders

A model that stressed the system independently found `stress/idle-listing-makes-ls-depose-leaders`: after 2 million renames, three listings caused 32 elections.

| Cause | Rule | Unit test |
|---|---|---|
| A pin kept every removed entry | After 1 s the client logs the listing's timestamp in its pin. Later entries are then not kept | `APinWithATimestampKeepsOnlyTheEntriesOfItsSnapshot` |
| A page visited every kept version of its names | It seeks to the one version that its snapshot can hold | `EachSnapshotHasOneOfManyVersionsOfAName` checks the result, not the cost |

**Cost.** One more commit on each set for a listing that lasts over 1 s.

**Open: the tombstones of K35.** RocksDB still passes the tombstones of a mass removal within one step. That is a delay, and gives no wrong result.
A bound needs scans that can be suspended while an entry is applied. It was not attempted.
`LocalEngineTest.FirstScanPassesEveryTombstoneOnTheEventLoop` is its expected failure. It counts tombstones, since the stall depends on the machine.
