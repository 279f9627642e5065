# A revival lost the files that had been moved to the set

**Found by** a model that read the code (the rest of K2).

**How it showed.** In `durability/revival-loses-moved-files` 29 of 60 files from before the move gave `EIO`.

**Cause.** The source deleted its copy when a majority of the destination had the slots, and a revival can continue from the third member.

**Fix.** The destination reports success for the last batch only when every voter has it. It serves the slots meanwhile. The source stays in its handoff, from
which it already sent again whatever a revived destination lacked. No move starts towards a degraded set, since it would hold up its source. `fsck` accepts the waiting state.

A revived source that missed the handoff logs it again, and so waits too. At first it adopted the move as finished, and a revival of the destination then lost the files.

Delaying only the purge was rejected by reasoning, because nothing would copy the slots again. A check before the handoff would not cover the last batch.

**Cost.** Growth and drains wait, and free no space, while a member of the destination is down or lags by over 1 s. The status says so. A waiting move logs one small entry a second.

**Tests.** That script, and the scenarios `revival-of-new-owner`, `revival-of-source-and-destination` and `revival-of-degraded-destination`.

**Changed tests.** `revival-of-new-owner`, `revival-after-widening-and-move` and `durability/revival-after-move-loses-old-names` waited for a move to a degraded set to finish,
which was the bug. They now finish it after the revival. The first also requires every old file and a clean `fsck`.
A model that reviewed these changes found three checks weakened, which are restored. `revival-before-recorded-import` covers the adoption of a recorded move, and `revival-after-widening-and-move`
asserts that the import comes first. In `late-initial-member` the set holds data again; `late-member-of-added-set` is the case of an empty set.
