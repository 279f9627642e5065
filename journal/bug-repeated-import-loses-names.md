# A repeated import lost the names of a directory that had widened since the handoff

**Found by** a model that tested moves independently.

**How it showed.** In `durability/repeated-import-loses-old-names` 30 of 60 files from before the move gave `ENOENT`.

**Cause.** A revived set restored a widened directory's entries only in slots that it had not imported since. But a repeated import brings the source's copy
as of the handoff, which can be older than the widening.

**Fix.** The source records the time of its handoff, and its last batch carries that time. The destination keeps it for each move that started before its revival,
and restores those slots too if the widening is later. An attachment from before the import does not prevent that.

Restoring every imported slot was rejected by reasoning: it would bring back the names that the source removed between a widening and its handoff.

**Cost.** One record in each source, and one for each move that was running to a set at its revival.

**Open, from reading.** If the source is revived too, from a survivor that missed the handoff, the time is lost, and the names are not restored. That takes four lost disks, and has no test.

**Tests.** That script, and the scenario `repeated-import-of-wide-entries`.
