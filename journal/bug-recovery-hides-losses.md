# A recovery left damaged files unmarked

Found by a model that tested recoveries independently. The rows without a script name come from its list of leads, or from the review of the first fix.

## Causes and fixes

A recovery marks a file on evidence: a time after the survivor's last command, a chunk's epoch, an unfinished write, or a missing chunk. Each bug destroyed or skipped one of these.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Large files mixed two versions, and a snapshot had wrong content | A paused leader was resumed, and appended a request with the present time. That became `lost_after` | A command records whether its leader lacked the lease. `lost_after` is the clock before the last run of such commands | `resumed-survivor-hides-all-losses` |
| The same after a confirmation | `uncertain_after` came from the same clock | A witnessed clock also proves a loss if it lies just before that run | `resumed-leader-hides-loss-of-confirmation`, `RecoveryEvidenceTest` |
| Published files read as empty | A widening copied entries without `created_at` | It copies that time. A later name on the inode's own set counts too, if it is in another slot, since a restoration puts it there | `widening-hides-lost-content`, `random-losses` |
| A file had its old size, and megabytes of zeros | A lock expired during the recovery, which raised the inode's epoch to that of a lost truncation | No lock or page lease fences a revived set's chunks before the recovery ends, which evicts the holder anyway. An epoch that a leader raises without its lease counts as a later change | `expired-lock-hides-lost-truncation`, `RecoveryEvidenceTest` |
| A removed file came back with zeros | The block check skipped every chunk that had ever had a failed write | The fence of such a write leaves a record of the chunk, so the check requires that record | `random-losses` |
| Old records reached an intact set | The survivor had an uncommitted handoff, which its group had replaced with a cancellation | The handoff carries the source's `lost_after`, and the destination keeps it for those slots | `revival-with-cancelled-handoff` |
| Former members confirmed writes after the recovery | Empty servers at other addresses had taken their names, so they were not silent | The recovery also waits for the witness leases in that case | `revival-waits-for-replaced-members` |

The opposite mistake marked intact files:

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A set that had lost nothing had its files marked | The scan used the earliest `lost_after` of all sets | `LossMap` has a time for each slot | `joint-recovery-marks-intact-set` |
| A confirmation just before a recovery's end marked every large file | A set that was still fenced counted as having lost that recovery's marks | Each set logs the end of the marking | `confirmation-during-recovery-drops-snapshots` |
| An accepted file was marked again, or had data in its holes, which copies omitted | The mark left the block map as the revival had | The mark fences all reserved chunks as after a failed write, and a further scan maps their extents | `accepted-file-is-marked-again`, `accepted-file-hides-data-in-holes`, `suspect-mark-fills-holes-and-quota` |

## Failed attempts and wrong guesses

- The survivor's commit index would be exact, but it is saved lazily. The last change before an idle period would then count as lost.
- Holding every proposal until the leader has its lease would need no field. It would add a round trip whenever heartbeats are late, so it was rejected on paper.
- Taking the last leased clock for `uncertain_after` was rejected: a late heartbeat before a power loss would then "prove" a loss.
- The first fix of the block map made the check skip every chunk of an accepted file. A lost removal of such a file then gave zeros without a mark, which the earlier code had detected.
- That fix also mapped every reserved chunk. A model that tested it saw a sparse file of 1.6 MB count as 9.9 GB, which filled its project's quota.
- The first fix for each set's own time lost a case that the global minimum had covered: slots that a revived set hands off during the recovery.
- A trim could record its time in the chunk. That would mark each file whose truncation was pending on the survivor.
- `created_at` made a page of copied entries exceed the bound of `directory-growth-during-outage`. Such a page now has half as many entries.

## Costs

Command version 4, and new fields in commands, identities, counters and stripes. Earlier entries apply as they did. Each reserved chunk of a marked file gets a record, and a volume with a suspect file takes one more scan of its chunks.
A widening takes twice as many requests. A survivor that missed a recovery also gets marks on the files whose names a widening has copied to other sets.

`fsck-omits-earlier-revival` required that a forced recovery marks accepted files again. It now requires the opposite, and `forced-recovery-finds-missing-chunk` checks `--force`.

## Still open

A confirmed source's repeated handoff passes its loss on only if the destination knows of the cancellation, since nothing else proves a loss in those slots.

## Replacements with a former member's name and address

They started no wait, although that member could still run behind a partition, as a cloned virtual machine does. No heartbeat proves that it has stopped, so every revival now waits
for the witness leases, as does a recovery that a restored store starts. That adds up to 28 s. `revival-trusts-reused-addresses` checks the wait; it runs no two servers at one address.
