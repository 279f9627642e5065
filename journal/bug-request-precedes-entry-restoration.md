# A revived set served a wide directory before its entries were restored

**Found by** a model that tested the repair independently, with the scripts `lookup-precedes-entry-restoration` and `repair-precedes-entry-restoration`.

**How it showed.** The survivor of a revival had missed the widening of another set's directory. For some seconds, old files gave `ENOENT` and were missing from listings.
`rmdir` removed the directory with its files. `fsck --repair` named the files in `/lost+found`; after the restoration they had two names and one link, so a removal freed them.

**Cause.** The directory's home orders the restoration asynchronously, and only changes of entries waited for it.

**Fix.** On a revived set, `RestorationGate` restores a directory before a lookup, batch read, listing, share description or detach, unless the state shows that no slot is restorable.
A scan names no directory, so after a revival `fsck` first reads the homes' `Widening` records and requests the description of each share.
A revived set refuses scans until it has verified its ownership, and `fsck` repeats a pass during which a revival was recorded.

**Rejected by reasoning.** Raising the link count with each name in `/lost+found` would make a wrong repair harmless. But every correct repair would then leave more links than names,
so the file would never be freed and the volume never clean. Lowering the count later relies on the same scan.

**Cost.** None for a set that was never revived. A set that was ever revived sends the home one request for each wide directory to which it has no attachment,
again after an election, an acquisition of slots or a cache eviction. Those reads wait while the home is down. If `rmdir` is the first such request, its transaction is aborted and repeated once.

**Test.** `durability/request-precedes-entry-restoration`, which blocks the home's connections to the revived set.

**The same cause in moves.** A revived set that handed off slots before their restoration lost the names permanently: `durability/handoff-precedes-entry-restoration`.
It now first scans the `Widening` records of all slots and restores those directories. For that, `scan_records` accepts a slot list.
The cost is that its first handoff after an election or an acquisition waits until every set answers.
