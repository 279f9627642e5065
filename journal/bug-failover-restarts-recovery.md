# A failover of the store restarted a recovery's phase

Covers the restart of K65, and `failover-restarts-recovery`. The recovery's own design listed it. A store that failed over more often than one scan takes
kept the volume stopped for good.

**Cause.** The store recorded only the phase. The cursors and the sums of a scan were in the leader's memory.

**Fix.** A scan pauses between pages, and the store logs its state (`scan_checkpoint.h`). That changes no configuration version, so no server hears of it.

| Scan | Saved, beside each set's next key |
|---|---|
| Marking | The greatest id. The marks themselves are in the sets |
| Checksum pass | The buckets, up to about 16 MiB, and the cycles |
| Objects of suspect buckets | The remaining buckets, and the records that the counter has used. The next leader counts them again |

A state is valid only for the same owners of the slots. It is discarded before the first repair, since repairs change what was counted. A further pass follows them anyway.

| Rejected | Why |
|---|---|
| Save while pages are being handled | A page's facts are added before its requests end, so the sums and the cursors would disagree |
| A fixed interval | One slow page makes every set wait. The scan now runs 10 times as long as its last pause, and at least 1 s |
| Save the findings | Their buckets stay suspect instead, and the next leader scans them together |

**Still open.** A page starts again, which can take long if it has many large files. So do the scans for intents and widenings, the search for a misnamed directory's entries,
and an object scan whose state exceeds 30 MiB. A restore of the store restarts the recovery. It still stops the whole volume, also during a spare's copy.

**Tests.** `failover-restarts-recovery`, and the scenario `recovery-beside-failovers`, which also checks a mark and a repair.

## A regression

A model that tested this fix independently found `resumed-recovery-skips-block-maps`. The marking scan did not save whether it had seen a suspect file, so a leader that resumed it
skipped the repair of the block maps, and `cp` of an accepted file copied zeros. A resumed scan now always repairs them, which costs one scan of the chunks.
