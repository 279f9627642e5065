# The checkers accepted broken promises

A model that read the journal and the checkers independently listed these gaps. They explain part of why 9 million checked calls showed none of the bugs of 7691dfe.

## Simulator

| Row | Verdict |
|---|---|
| K56, contradiction 2 | Fixed. A timed-out operation had no return in the history, so it could take effect at any later time. It now returns, with an unknown outcome. Lock holders use the short timeout too, and a write's `EIO` is no longer indeterminate. 2,000 random seeds passed with the stricter model. Tests: `RejectsRemovalThatTakesEffectAfterItsTimeout`, `WriteTakesEffectBeforeItsTimeoutOrNever`. File times are still compared only by the clock scenarios and the promise checker |
| K59 | Fixed. A rule's test took any matching failure as proof. The same seed must now pass with the rule |
| K63 | Fixed for the records of aborts: `commit-after-abort-expiry` shows both names of a rename once the check of `retry_floor` and the request's deadline are both removed. `defragmentation-of-full-volume` reaches defragmentation |
| K55 | A limit of the random faults. `proxy-failover` fails without `WaitOutPreviousProxy`, and CTest checks that |
| K58 | A limit: two damaged members are outside P1, so a random run could assert nothing of the data. `unreadable-log`, `revival-after-damage`, `damaged-survivor` and the fault tests `two-damaged-logs-roll-back-set` and `read-error-erases-set` damage two or three |
| K54 | A limit of CTest's 400 seeds. The three seeds that failed are directed scenarios now |

`IndeterminateOperationTakesEffectAtMostOnce` used a timed-out removal that took effect late. It now uses one whose client was killed.

## Promise checker

| Row | Verdict |
|---|---|
| K60, K121 | Fixed. `stalled-call` sums the documented delays of the faults during a call, and allows 15 s more for load. `EIO` needs an isolation of 12 s, and a killed mount's `ENOTCONN` is excused for 45 s only. Test: `StallCheckTest` |
| K61 | Fixed. `hot-name` took any listed name for its own, and now compares it. `replace-striped` does report damage (`ReportsDamageInTheLastChunkOfAReplacedFile`); it replaces its file about every 0.4 s, so the planted damage was probably gone before it was read. `contended-replace` and `contended-overwrite` race different contents |
| K62, the rest of K121 | Limits of this checker. Partial byte ranges, inode reuse, timeouts, a failed `fsync`, divergence and one set's outage are checked by the simulator and the fault tests; AIO, `io_uring`, `getcwd`, mount points, default ACLs and `page_cache` by the mount and fault tests |

**Snapshots in a revival.** A model that read the rules found that they excused `ECOMM`, which is recorded for any failed command, for a snapshot taken during a lossless revival.
The command's message must now name the revival, as those for `ESTALE` and for a suspect file do.
During a recovery, the message must be that of a timeout or an eviction. For a snapshot from the time of a revival with a loss, it may also name a lost snapshot or inode.

**Two false reports after a mount's kill.** One of 8 runs of `features-break-promises` failed on an `ENOTCONN` of a descriptor of the killed mount, 50 ms after the next mount had started.
That error now needs a kill since the descriptor's open. The second was found by reading: the next mount cannot refuse the rename of a file whose buffered writes the killed one has lost,
so after that mount's error the rename no longer counts as a sync.

**Shifted epochs.** At a load average above 1,000, one run reported that `--at` had read states from 4 s before the expected boundaries. Each was still the last 10 s state before the selected time, as promised.
The returns of `snapshot create` had moved by the same 4 s, which is one step of the timestamps' offset from the wall clock. No clock was changed, so a stall presumably caused it. The rule had assumed boundaries at multiples of 10 s.
It keeps that assumption while the times of the project's snapshots confirm it. Otherwise it accepts the 10 s and one such step before the selected time.
The first version also accepted one step after that time, against U3, as a model that read it found.

**A lost widening.** In one slow run of the variant `recovery`, a directory reached the widening threshold while the survivor was down. Two files that were created in it on other sets, after the set had stopped
and before the fence, were then in `/lost+found`, as the manual says. The rules expected their names, since their calls had not overlapped the loss. They now permit that for the creations of that interval only.
The first version would have accepted a freed file too, as the same reader found. The audit must now find a file in `/lost+found` that is a prefix of the stream and has all its saved bytes.
An empty file there counts for one stream. The rule does not check that a widening took place.

**A mistake on the way.** When write buffering was removed, `EIO` was allowed for `lock` and `locked-read` only, and the full plan failed on an `unlock`.
F10 promises `EIO` for all I/O and lock calls on a file whose locks have expired, so the rule now names `unlock` and `locked-write` too.

**Cost.** A rule's test runs one more seed.

## The full plan with these rules

It still fails. Neither run found a loss, and `fsck --scrub` was clean after both.

| Load average | Calls | Violations |
|---|--:|---|
| About 80 | 7,697,534 | Three `version-regression`: a mount's load gave the old value after a library client had read the new one. In the case that was traced, a library write was waiting 0.7 s during a failover. That is K76 (`load-is-older-than-completed-read`), so the rule was kept |
| Up to 240, beside compilers | 3,204,348 | 226 `stalled-call` in the first two minutes, two `ESTALE` from an unprivileged `open` and one `EBUSY` from an append, each after 44 s. They were not diagnosed, and the other run had none |
