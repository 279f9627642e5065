# An open file was freed while its renewals were refused or blocked

Found by models that tested the namespace and durability independently: `namespace/open-file-freed-during-handoff`,
`durability/open-file-freed-in-commit-stall`. A holder that reached every server got `ESTALE`.

**Cause.** A renewal counted only after the checks of a read. One slot in a stalled handoff failed them for the whole request, and an overdue
proposal blocked them, while the grace period ran on.

**Fix.** A renewal counts when it arrives. An overdue proposal also restarts the grace period and makes the log of file uses incomplete, which fixes the lead about commit stalls.

**Cost.** After a commit stall, unlinked files are freed up to 34 s later.

**Open.** The lead that a stalled handoff delays the watch renewals of other files was not examined.

**Tests.** Both scripts, and the scenario `stalled-handoff`.
