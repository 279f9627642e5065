# A member's index stopped for good after a full disk

Found by a run of `storage/index-larger-than-free-space` on a heavily loaded machine. One member freed no space after its disk had been full for a moment,
so the set refused writes with `ENOSPC` although its files were removed.

**Cause.** After `NoSpace`, the index called `DB::Resume`. RocksDB 7.8 answers `Busy` while its own recovery runs, so the call did something only if that
recovery had just finished. It then waits until no compaction is scheduled. A compaction that exceeds the input limit reschedules itself each second,
and only the blocked thread lifts that limit.

**Fix.** The call is deleted. The `SstFileManager` recovers from every `NoSpace` error by itself. There is no cost.

**Evidence.** About 120 further runs of the unchanged build did not hit the window, nor did 448 rounds of a stress test of the index alone. With a sleep of 1.5 s before the call,
1 of 12 runs stopped in the same way, with its thread in `ResumeImpl` and `WaitForBackgroundWork`. With the sleep and without the call, none of 12 did.

**Test.** None fails reliably without the fix. The original failure left no stack, so its cause is inferred from the equal symptom.
