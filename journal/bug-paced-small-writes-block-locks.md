# Paced small writes block creates and reads of locked files

**Found by** a model that tested the core independently, as a regression of [the pacing of rebuilds](bug-rebuild-pacing.md).
During a rebuild, a burst of writes of 60 KB made another client's reads of a locked file take 32 s, and its creates 43 s.

**Cause.** Writes under 64 KiB spent all the credit of small proposals. Every proposal then queued behind them, including the renewals of locks.

**Fix.** A small proposal with a payload must leave 512 KiB of that credit, and 8 bytes more for each of its own. Otherwise it waits as a bulk proposal.
Reads then took under 0.1 s, and creates 0.1 s.

**What failed.** With a fixed reserve, locks were renewed, but the creation of a file with one byte still took 46 s.
Exempting all proposals without a payload was not tried: a burst of them could overflow the retained log.

**Test.** `storage/paced-small-writes-block-locked-reads`.
