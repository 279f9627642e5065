# A revived set that handed off slots during a widening lost their names

**Found by** a model that read the code.

**How it showed.** In the simulator a set copied its share of a directory without its survivor, and was revived and drained within the same attempt at widening.
Its old names gave `ENOENT` in 10 of 10 seeds. An attempt may wait 4 s for another set, and the revival and the first move of a small set took 0.5 s of virtual time.

**Cause.** The home had counted the lost copy. The restoration before the first handoff skipped the directory, because it was not wide yet. A destination that was never revived restores nothing.

**Fix.** That restoration first waits until each running attempt has finished or was aborted. Every later attempt starts after the revival, and so copies again.
Refusing the handoff while any attempt runs was rejected by reasoning: continuous widenings could starve it.

**Cost.** The first handoff of a revived set after an election or an acquisition waits for the attempts that are running then.

**Test.** The scenario `handoff-during-widening-after-revival`.
