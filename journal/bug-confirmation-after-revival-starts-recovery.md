# After a revival, a confirmation without a loss started a recovery

Covers `confirmation-after-revival-starts-recovery`. A model that tested [confirmations without a recovery](bug-lossless-confirmation-starts-recovery.md) independently found it.
The recovery evicted all clients. No data was lost.

**Cause.** A revival could take a set back to an earlier term. Other sets keep the positions of its lost history, and the next check took them for dropped entries.

**Fix.** A revival skips 64 times as many terms as a confirmation does. The positions of the lost history then precede the revived log. No position is removed, and no field added.

| Rejected, by reasoning | Obstacle |
|---|---|
| Clear the positions at the end of a recovery | Sets end their fences at different times. One that is still fenced may have acknowledged a position of the new history, which its sender no longer carries |
| Clear them at the start of the fence | Routers of servers still carry old positions, and would log them again |
| A revival version in each position | The store's list of uncertain elections is by term too, and could repeat one |

**Failed attempts.** The configuration version times 2^24 as the term left the test failing: each confirmation skips about 2^34 terms. A greater factor overflows after a restore of the store, which skips versions.

**Not covered.** A lost history that itself had a revival and then a confirmation, within days, and whose marks the survivor lacks. It can still cause one needless recovery.

**Cost.** A revived set's terms take about 5 more bytes in each message.
