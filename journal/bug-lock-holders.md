# A lock had two holders, or outlived its holder

Models that tested the mount and the library independently found these scripts.

| Scripts | Cause | Rule |
|---|---|---|
| `late-release-drops-new-flock` | The kernel reuses an owner id before it sends the former handle's RELEASE | A `flock` belongs to the handle. Every range records the handle that last locked it, and RELEASE frees only those |
| `flock-returns-an-expired-lock` | A repeated request got the recorded success of the first | A reply after the lock's term is no grant, and the acquisition is sent again |
| `relock-admits-expired-write`, `truncate-under-expired-lock` | A request said only that its session had locks, and a missing or refilled record admitted it | A change carries the `LockGrant` under which it began. The set requires exactly that grant |
| `expired-lock-ignored-by-mappings` | Page faults and writeback ignored the expiry | An expiry ends the page lease, which discards the stores. No page is filled until the unlock |
| `locks-lost-after-request-timeout` | Any timeout gave the locks up | Only an uncertain conversion to a shared lock does, since a renewal could undo it |
| `closed-handle-keeps-lock`, `lock-survives-close-during-credential-refusal` | A refused unlock left the lock in the renewed list | The range leaves the list whatever the set answers |
| `lock-wait-ignores-signal` | The last attempt after an interrupt had no bound | Its query gets 50 ms |

A model that tested these fixes independently found the regression `shared-lock-expiry-admits-late-write`. Only the 10 s expiry of open writes had fenced a writer
with a shared lock, and `bug-fenced-live-writes.md` delays that. From command version 2 on, every expiry fences the file's open writes.

## Options that were rejected

- An unlock that waits for the writes in flight needs no grant id, but blocks for the whole partition.
- Without any last attempt, frequent signals could keep a caller from a free lock.

## Cost

A write that another thread's last unlock overtakes is sent twice. A former holder gets `SIGBUS`. `F_GETLK` does not merge adjacent ranges
that one process has locked through different handles.

## Tests

The scripts, and the scenarios `change-of-earlier-grant` and `late-lock-grant`. `unlock-during-write` guards against a spurious refusal.
