# The promise check of release 0.4.0

A reader who wrote none of the product listed the promises of the design, the README and the pages on guarantees, projects and snapshots, and checked
recorded calls of real mounts, library clients and commands against them. The machine had 32 cores, Linux 7.3 and a load average of 130 to 360.

**No run lost confirmed data or gave a wrong answer.** The promise that faults cause only bounded delays [does not hold](#what-failed) at that load.

## What the promise checker leaves out

Reading `tests/promises` showed these gaps, which `tests/promises/features` now covers:

- Its buffered writes are small, and no workload goes on after a failed one. It has no streams of many chunks, and never makes writes fail with `EDQUOT` or `ETIMEDOUT`.
- Its local faults have no network partition, so no deposed leader stays in contact with clients.
- Its observers use long-lived objects, and rarely the first use of a directory.
- Its snapshots cover two small files. It has no undo window, quota, `confirm-disks`, revival or repair.

## Promises and results

The checker's full plan ran three times with `--snapshots`: 3,103,634, 1,660,858 and 2,892,998 calls, and a clean `fsck --scrub` each time. The last two runs had the fix below, and the second the highest load. The counts in the second table are
checks of a rule, summed over the runs with the final rules.

| Promise | Rules of the checker | Violations |
|---|---|--:|
| P1: confirmed changes survive kills, wiped and old disks, and flipped bits | `stale-or-lost`, `invalid-state`, `invalid-append` | 0 |
| P2: one name, one file, also during growth and a drain | `version-regression`, `two-winners`, `no-winner`, `wrong-winner` | 0 |
| P3: a returned call is visible through every cache | `stale-or-lost`, `append-order`, `fenced-write-visible` | 0 |
| P4: one order of configurations | `counter-regression`, `two-winners` | 0 |
| P5: no write without a majority | `write-without-majority` | 0 |
| P6: no broadcast, and I/O without the store | `request-count`, `needs-config-store` | 0 |
| Locks exclude, and file times ignore one wrong clock | `lock-conflict`, `lost-update`, `wrong-file-time` | 0 |
| A call fails only after `request_timeout` | `application-error` | 1, 9 and 1 |
| Delays are bounded | `stalled-call` | 27, 14 and 0 |

| Promise | How it was checked | Checks | Violations |
|---|---|--:|--:|
| No `fsync`, `close` or rename succeeds after a loss | Writers of 1 byte to 3 MiB a call ignore errors. Each read must have what preceded a successful one | 17,041 | 0 |
| Every loss is reported | Files that a reader found shorter than their returned writes | 64 | 0 |
| Only a prefix of whole writes is visible, and it never shrinks | Other clients read during and after the writing, and compare each byte | 17,404 | 0 |
| Failed writes never appear later | Reads after a failed `close` | 45 | 0 |
| The read cache is current, and atomic in a chunk | Sequential and random reads of three files of 10 MiB that other clients overwrite | 200,865 | 0 |
| Short leases hide no change | Two clients alternate 40 calls in a new directory. A local directory gives each result | 74,823 | 0 |
| A snapshot has the calls that returned before it, and none that began after it | The digest of a changing tree, through a mount or `shoal cp`, must be that after one of its calls | 1,584 | 0 |
| The same for the undo window | Within 1 s of the boundary | 458 | 0 |
| Failover, growth, a drain and a later revival change no snapshot | Each read is compared with the first | 677 | 0 |
| A snapshot has one name of a file that is being written, and its synced bytes | Snapshots of the streams, each read twice | 1,087 | 0 |
| Usage counts every returned call | `project usage` against the writer's own sum, and against a walk of the streams after their losses | 212 | 0 |
| `EDQUOT` only at the limit | A writer fills quotas of 24 MiB and 150 files, and removes half | 38 | 0, but [see below](#what-failed) |
| The overshoot is bounded | It was at most 0.92 MiB and 2 files | 1,984 | 0 |
| `confirm-disks`, a revival from a current survivor, and a repair lose nothing | The rules above, with the configuration leader killed after each command | 2 runs | 0 |
| After a revival with loss, a file has a prefix or gives `EIO` | The same runs | 2 runs | 0 |
| A leader that is restored with its memory stops | [Below](#a-restored-machine) | 8 runs | 0 |

Nine violations were planted in a record, one at a time, and each was reported.

Three early reports were errors of the rules, which were corrected by the manual. A write at an offset that is not buffered is atomic only within a chunk, so the size can pass a
multiple of 1 MiB. Only a mount refuses the rename after a loss; the library reports it by `close`. A revival may mark an intact file that was written just before it.

A second reader compared these rules, and that for `EDQUOT` [below](#open), with the manual, without running them:

| Rule | As strict as the promise? |
|---|---|
| A size inside a write | Not quite. A multiple of 1 MiB is accepted for every unfinished or failed write at an offset, because the record does not show whether it was buffered. Any size is accepted inside a write of over 1,020 KiB, even an append |
| A rename after a loss | Yes |
| A suspect file | Not quite. `EIO` is accepted for every stream that overlaps a recovery, also `confirm-disks`. Unless the revival had a loss, its content is checked in full after `fsck --accept` |
| `EDQUOT` below the limit | No. After 39 s any fault excuses it, and the rule does not check that unlinked files explain the difference |

### A restored machine

One server ran in QEMU, which saved it with its memory while it led. After 2 to 14 s of publishes, the machine was killed and the copy resumed. The followers kept running,
or were paused across the restoration, or one had missed those publishes while the other was down for 10 s. Each time the restored server logged that it had diverged, and a spare replaced it.
None of about 3,200 files a run was lost, and no read failed. The third case is a race that the known issues permit to fail. The script needs a guest kernel, and is not in the repository.

## What failed

### Renames that stalled for 77 s

In the first run, one mount finished no rename for 39 s, and no lookup of a new name in one directory. A `link` into that directory returned first, and the others within a second.
The first guess, a long queue for the rename mutex, would have let some of them finish.

While the move of a directory is blocked, creations in its old parent pause for as long as the move has lasted. The mount took a permission check for one outside the lock unless
it directly followed a LOOKUP. But `link` checks its source in between, and `open` with `O_CREAT` checks before its LOOKUP. So the call paused with the directory's lock, a rename waited for that with the mutex,
and the move waited for the mutex. Only the pause's timeout ended this cycle, and a move was then 40 s old.
That explanation of the run rests on its record's times, without a trace. A test then reproduced the pause under the lock.

| Option | Verdict |
|---|---|
| Never pause these calls | Rejected on paper: a stream of creations could starve the move again |
| Pause them only if the thread's previous request was no permission check | Chosen. The check in the path walk still pauses them |

With a move that is 10 s old, a lookup in `paused-creation-holds-directory-lock` took 20 s before, and under 0.1 s after, for both calls.

### Open

| Symptom | Cause | Evidence |
|---|---|---|
| Other stalls of up to 66 s, at load averages of 200 to 360 | Probably queueing; not traced call by call | Without any fault, 1% of the calls took over 4 s. The stalls span five faults that are 3 to 9 s apart |
| `stat` of a file waited 58 s for a mount that had ended | Each new leader restarts the 12 s of a write lease. The silence of page leases and locks is [logged](silent-holders.md), but not this one | With a paused holder and a failover every 7 s: 11.8 s with none, 19.3 s with one, and 47.9 s with five |
| Writes gave `ETIMEDOUT` after 17 to 20 s | `wait_for_deferred_watchers` has a timeout of 15 s, which counts failovers and a starved mount too. It needs no mapping | "another mount has not applied the size" |
| `EDQUOT` below the limit, after 40 s | Unlinked files count until they are freed, and by the manual each failover restarts their grace period; not traced | One to five refusals in each long run. The rule accepts them only after that wait and during a fault |
| One `fsync` gave `EIO` 2 s after its mount's pause | The mount had lost stores to that mapping. Another descriptor had just reported that, but this one was open by then, so it reports it too, as on ext4. The checker's rule allowed only the first report after the fault. It now allows one for each descriptor that was not opened after a report | The record of the third run |
| One `stat` gave `EBUSY` | Not diagnosed | Its mount was exiting during a truncation |

## Not checked

- Power loss, and several machines. The new plans keep their disks on tmpfs.
- The figures for failover (0.2 to 0.7 s) and the table of what continues while a set is down: the machine was too busy.
- The overshoot of several fast writers, `EXDEV` at a project's boundary, `df`, usage by owner, and metrics.
- Scheduled snapshots, `snapshot diff`, history on a full volume, and the undo window under clock jumps.
- `syncfs` after a loss, and the read cache under memory pressure. No run counted how many reads a cache or a short lease answered.
- A confirmation of a restored disk, which has an expected failure, and the restoration of the configuration store.

## Earlier runs

The full plan has all 33 [faults](../tests/promises/README.md#faults), and takes about 9 minutes. On commit `1c0e5240` it passed with 5,104,493 calls and a clean `shoal fsck --scrub`,
on a 32-core virtual machine with a load average of about 100. No run has lost a synced change.

While other clients keep moving a directory, `..` and renames took up to 22 s in that run. At load averages above 200 they took up to 66 s and failed `stalled-call`,
and calls gave early timeouts. Both are [known issues](../docs/known-issues.md).

The only run on [several machines](../docs/promise-checker.md#several-machines) is of commit `36b2ff0`, with fewer rules. It found no violation in 2,626,921 calls, under wrong clocks, two-way and one-way partitions,
cut-off clients, growth, power loss of one and of all servers, and a destroyed machine. Six virtual machines ran the servers, and two the clients.

A power loss of these virtual machines keeps completed `O_DIRECT` writes, so it cannot show a missing flush of the log.

## After the last fixes

The same programs and rules ran once more on `162575a9`, at a load average of 57 to 180. All 55 verdicts passed, none on an empty record.

| Part | Calls or checks | Violations, unexplained errors and stalls |
|---|--:|--:|
| The checker's full plan, with snapshots | 3,599,397 | 0 |
| `faults` | 431,050 | 0 |
| `caches` | 91,738 | 0 |
| `recovery` | 146,197 | 0 |
| Three leaders restored with their memory | 10,034 saved files | 0 |

The model that started this run had written two of the last fixes, but none of the rules.
