# Operation descriptors, failed reads and invariants

## Problem

An operation was spread over eight switches in six files. Authorization was a denylist, so a new operation was open to
read-only clients. `operation_case() >= kPing` decided whether a request named slots.

`Store::find` returned "absent" after an index error. A server exits inside the engine's fatal-error callback, and only that
kept the wrong result from leaving the process. Without the exit, a lookup would have answered `ENOENT`, and a move would have
taken a failed scan for the end of its slots. Reads on other threads cannot rely on that exit.

## Descriptors

| Option | Verdict |
|---|---|
| A virtual class for each operation | Not built. Roles and slot scope are data, and defaults in a base class would hide omissions |
| Registration by static initializers | Not built. The linker drops unreferenced objects of a static library |
| A constant struct of function pointers, and an explicit list | Chosen. A test compares the list with the oneofs |

The cost: `SetLeader`'s parts are public, because each operation's `serve` is in its own file.
The steps of `Execute` and `Prepare` keep their switches in `namespace/steps.cc`. Some parts of the leader, such as the reply
size and the space gate, still ask for single operations by name.

Validation now checks the slots before the operation's fields. A request with both faults can get another error code than before.

## Read sets

A list that only a prefetch uses would go out of date unnoticed. So the read set replaced `get_locks` and `get_inode_access`,
and the conflict checks use it. `TestSet` also compares it with the keys that each request really reads, which includes the
random request sequences and the fuzzer.

Limits that a prefetch must handle:

- The inode that an entry names, and the blob keys of a chunk, need a second round.
- Ranges are bounds. A listing declares its whole directory, and `advance_move` whole tables.
- Reads by the leader's parts outside `read` and `apply` are not checked.
- The set is built again for each conflict check while intents or leases exist. That cost was not measured.

## Failed reads

| Option | Verdict |
|---|---|
| Keep "absent", and test `has_failed` before each reply | Not built. Each background task that calls another set would need the same test |
| Exceptions | Not built. Scans call back through RocksDB, and no other server code unwinds |
| `Result` through every function that reads | Chosen |

`get_inode` already returned a `Result`, but its callers took any error for a missing inode. The state machine now uses
`find_inode`, which separates the two. Some of the leader's scheduling hints still ignore the error. Three barriers cover those:
every later read fails, `apply` discards its result, and the service replaces every reply with `kUnavailable`.

`if (store.find(key))` would still have compiled, as a test for success. A temporary `Result<bool>` or
`Result<std::optional<T>>` therefore no longer converts to `bool`.

## Invariants

The checks concern a replica's own state: the order of applied entries, the commit rule, truncation, the term, each member's
progress, memberships, locks, the clock and the purge after a move. A conflict with a peer's log still marks the replica as
diverged and keeps its data. Link and entry counts have no checks, because a client's steps need not form a valid operation.

## Names

| Before | Now |
|---|---|
| lane | retry channel; `WorkloadRunner` in the promise checker |
| founder, `found_group` | initial member, `bootstrap_group` |
| tally, screening | `ReferenceCounter`, checksum pass |
| `admit` | `wait_until_runnable`, `wait_until_readable`, `try_reserve_bytes` and others. Admission control in `rpc` keeps the standard term |
| `Publication` | `PublishRequest` in the library, `InodeUpdate` in the file writer |
