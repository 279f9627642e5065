# A retried change printed an empty plan

**Found by** a model that tested the operator's tools independently.

**How it showed.** Just after a spare had stopped, `add-servers --json` formed a set and printed `replica_sets: []` and `moves: []`.

**Cause.** The store's probes of the spare exceeded the 1 s timeout of the command's first attempt. The store recognized the retry by its request id,
but had kept only the resulting version. Every retried change was affected, including `revive-set`, whose plan carries the instruction to repair.

**Fix.** The replicated record of an applied request holds its plan, so any leader returns it to a retry. Planning again would not do: the change has been applied by then.

**Cost.** The configuration and its backups hold the plans of the last 256 requests. A plan has the records of the sets that it changes, and about 12 bytes
for each pending move. Records of earlier releases lack the field, and still load.

**Test.** `operator/repeated-change-prints-empty-plan`.
