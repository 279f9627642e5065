# After a revival, a confirmation without a loss can start a recovery

**Open.** Covers `confirmation-after-revival-starts-recovery`, which is expected to fail. A model that tested [confirmations without a recovery](bug-lossless-confirmation-starts-recovery.md) independently found it.
The recovery evicts all clients, as after every confirmation of earlier releases. No data is lost.

**Cause.** A revival can take a set back to an earlier term. Other sets keep the positions of its lost history, and the next check takes them for dropped entries.

**Fixes that were only reasoned.** An omitted position is a silent loss, so neither was built.

| Idea | Obstacle |
|---|---|
| Clear the positions at the end of a recovery | Sets end their fences at different times. One that is still fenced may have acknowledged a position of the new history, which its sender no longer carries |
| Clear them at the start of the fence | Routers of servers still carry old positions, and would log them again. `PositionTracker` must also forget what it has appended, or an old position hides a new one |

A position that names its set's revival version would separate the histories. That needs a new field.
