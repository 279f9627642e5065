# A holder behind a queue counted as cut off

**Found by** CI. In one run of `stress/overload-fences-live-mapping` the leader changed, and one of eight files lost its stores. The cases with two sets were found by looking for the same mistake.

**Cause.** A leader has two reasons to fence a holder. [Its silence](bug-overload-expires-leases.md) allowed for a queue, and [its report of an unreachable set](bug-partitioned-reader-blocks-writers.md) did not.
A client behind a queue sees an unreachable set, while that set still answers servers.

| Case | What happened |
|---|---|
| One set | A renewal of a recalled lease named its own recipient as unreachable, and arrived late or was repeated to a successor. The leader's ping to itself succeeded. The following silence counted as 11 periods of a partition, although the queue explained it |
| Two sets | The chunk's set was overloaded, and the inode's set idle. A burst of 22 s fenced a page lease or revoked a write lease in every run |

**Fix.** Time counts as a partition only while the holder keeps reporting a set whose silence no queue explains.

- A report of the recipient's own set is refuted by its arrival.
- A ping's reply has `is_contended` while the leader's queue explains a silence of over 12 s. Such a set counts like one that is down.
- A page lease's count pauses two periods after the last renewal. A write lease already needed consecutive reports.

Locks and open unlinked files end only by silence, so they do not have this mistake.

**Evidence.** CI's failure did not recur in 152 runs of that test and of variants with a forced change of leader or an earlier recall, so its cause is inferred.
Of those, 136 had traces. Every silence stayed at least 15 s below its limit. In 6, a live holder reported its own set and counted as cut off.
One such lease could be fenced for over 15 s, and survived because no conflicting request arrived. Only a recalled lease reports, which fits the loss of one file of eight.

**What failed.** Five schedules of a burst did not force the case with one set on real processes. The report must pass the queue early, and the leader hands over about 15 s into the burst.

**Cost.** A holder that is really cut off from an overloaded set blocks others until 12 s after that queue, without the limit of 4 minutes. Two slow clients can make a quiet set [count as overloaded](bug-slow-clients-delay-recall.md).
`stress/overload-keeps-cut-off-holder` is an expected failure for that wait, and passed before this fix. [A partition that stalls handshakes](bug-partitioned-rack-counts-as-overload.md) has the same effect on an idle set.

**Limit, by reasoning.** If the overloaded set's [leadership circles](bug-undetected-queue-frees-open-files.md#the-handover-stays-open) for 11 s, and no leader stays long enough to detect the queue, the holder is still fenced.

**Tests.** `stress/overload-counts-as-partition` and `.buffered` failed in every run without the fix. The scenarios `partition-report-of-own-set` and `partition-report-before-queue` failed in 20 and 17 of 20 seeds.
