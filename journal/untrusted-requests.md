# Requests that stop a set

## Problem

A command that aborts the state machine aborts all three replicas, and again at every replay. Validation checks the shape
of one request, but an operation is several steps, possibly on several sets, so no set can check that they belong together.

| Request | Effect before the fix | Fix |
|---|---|---|
| An entry for a missing inode, then a rename or unlink of it | Abort | Steps skip what is missing |
| One removal prepared twice in a transaction | Abort at its resolution | The same |
| An entry that names a directory as a file, then its unlink | The directory was collected as an orphan | Only a linked file's count changes |
| A transaction with id 0 | Its locks blocked no plain request | Refused |
| A clock just below the limit, also from a read-only client, or a server's wall clock after 2116 | The set's clock passed the limit, so every client that saw it was refused for ever | The limit rises with the wall clock, which a set follows only up to 2116 |
| Unknown fields, which are stored with their message | A record too large for a batch of a move | Requests have at most 4 MiB |
| Unknown groups nested exactly 100 deep, the parser's limit, also from a read-only client | The log entry had 101 levels, so the replica that applied it left service for good | Requests have at most 32 levels |
| `get_inode` from a read-only client | It returned the ids of other sessions and of their page leases, which suffice to act for them | The reply omits them |

All were found by reading. `set_request_fuzzer`, and a unit test with 500 of its inputs, now look for more; the unit test
aborts when the check for a missing inode is put back.
72,676 inputs under ASan and UBSan (204 s) found nothing more.

## Options

- **Verify each step against its inode.** The inode is often on another set, so this adds a request to every rename.
- **Skip what is missing (chosen).** The cost is that a bug of this kind no longer aborts a simulation; fsck, which ends
  every simulation, reports it.
- **Bound a request's clock by the wall clock plus a margin.** That would keep file times right, but one server whose clock
  jumps further than the margin would then lock out its clients. So a client can still move file times forwards.

## Chunks of a removed file

A writer that was cut off learns that its file is gone only after it has written a later chunk, which nothing then removed.
A leader now remembers the chunks written in the last 10 s, asks once for each file whether it exists, and removes them if
not. Tombstones would cost a record for every removed chunk. A failover within those 10 s leaked the chunk, so a new leader now sweeps its chunks
([chunk-writes.md](chunk-writes.md)).
