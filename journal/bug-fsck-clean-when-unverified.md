# `fsck` reported `Clean` for what it had not verified, and kept every fault in memory

**Found by** a model that tested the operator's tools independently, and models that read the code (K18, and the promise R10).

**How it showed.** In `operator/fsck-clean-after-index-damage` the scrub stopped a member with a damaged index, and the result was `Clean`.

**Cause.** A member was probed only after its digest had failed. Unverified objects and moving slots did not affect the result. The report listed all named faults at its end.

**Fix.** A member that ran at the start of a comparison must complete one. A scan during which slots moved is repeated, and clears no suspect. What stays unverified gives
`Incomplete` and exit code 1. Faults are printed with their paths after each group of suspects. K18 is fixed; a replica that was already down is still only listed, as documented.

**Cost.** A check during a rebalance can take the request timeout longer. Each batch of over 1,000 faults takes one more scan of the entries.
A check that fails after such a batch leaves its JSON unfinished.

**Tests.** That script, `FindsAReplicaThatStopsDuringTheComparison`, `IsCompleteOnlyAfterAScanWithoutAMove`, `PassesFaultsToTheConsumerInsteadOfKeepingThem`.
