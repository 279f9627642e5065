# A repeated import lost the names of a directory that had widened since the handoff

**Found by** a model that tested moves independently.

**How it showed.** In `durability/repeated-import-loses-old-names` 30 of 60 files from before the move gave `ENOENT`.

**Cause.** A revived set restored a widened directory's entries only in slots that it had not imported since. But a repeated import brings the source's copy
as of the handoff, which can be older than the widening.

**Fix.** The source records the time of its handoff, and its last batch carries that time. The destination keeps it for each move that started before its revival,
and restores those slots too if the widening is later. An attachment from before the import does not prevent that.

Restoring every imported slot was rejected by reasoning: it would bring back the names that the source removed between a widening and its handoff.

**Cost.** One record in each source, and one for each move that was running to a set at its revival.

**A revived source**, found by reading. If its survivor had missed the handoff, the repeated handoff carried the current time, and the names were lost. A set now records the time of
its survivor's last command, in one record for each revival, and a repeated handoff carries that time.

**Tests.** That script, and the scenarios `repeated-import-of-wide-entries` and `repeated-handoff-of-wide-entries`.
