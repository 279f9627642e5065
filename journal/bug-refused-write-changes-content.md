# A write gave `ENOSPC` and had changed its file

Found by a model that tested full sets independently, with `storage/refused-write-changes-content`.

**Cause.** The chunks of one write went to their sets in parallel, and only some of those were full.

**Fix.** A mount writes the chunks in order. If a later one is refused, it returns the length of the earlier ones.

**Cost.** A request across a multiple of 1 MiB is two writes in sequence, and raises the size in two steps. Appends are unaffected.

**What remains.**

| Case | Reason |
|---|---|
| `shoal_pwrite` | Its header promises the full length, and allows any part to be written after a failure. A short count would make existing programs lose data silently. Writing the old bytes back needs space too, and would undo other clients' writes. A check before the write races with other writers. No effect at all needs a logged reservation on every set that survives failovers and moves, which is not built |
| An asynchronous direct write of several requests | `fuse_aio_complete` reports any request's error for the whole call |

**Tests.** That script, and `storage/short-write-on-full-set`. `verdicts-space.md` has the verdicts on what remains.
