# Verdicts on the known issues of revivals, restores and fsck

[recovery-job.md](recovery-job.md) has the design, and the changes to these tests.

| Row | Test | Verdict | Evidence |
|---|---|---|---|
| A lost overwrite is not reported | `fsck-omits-lost-overwrite` | Clear error | Exactly the overwritten files give `EIO`, with their inodes on either set |
| A set loses three disks | `lost-set-blocks-volume` | Fixed | Passes, also if the set had the root directory |
| A set misses another's revival | `isolated-set-misses-revival` | Fixed | The second name is not served before the repair |
| A revival goes uncounted | `lost-revivals-reuse-inodes`, `revival-with-high-id-counter` | Fixed, with one case open | Freeing no longer depends on a count. New ids exceed every id that a record names, and start at a random offset below 2^33. Open: a release before 0.3.0 revived a set that was then drained. Only an id counter above 2^32 shows that, which a large volume reaches too. So no recovery starts by itself, and `fsck --repair --force` is needed |
| A file changes before `fsck` | `fsck-omits-changed-files` | Fixed | The mark precedes every client, and writes keep it |
| A release before 0.3.0 zeroed files | `fsck-omits-earlier-revival` | Fixed | The upgrade's recovery checks the blocks of every large file. It also runs if 0.3.0 has repaired the volume since |
| A timed-out write is reported | `fsck-suspects-timed-out-write` | Fixed | Only acknowledged writes count, if the inode's set is intact |
| A full volume refuses the repair | `full-volume-refuses-repair` | Fixed | The recovery may use the reserve |
| The status asks for a repair after 8 revivals | `revival-with-high-id-counter` | Fixed | That warning and the adoption of counts are gone |
| A restore waits for a lost set without slots | `restore-waits-for-empty-set` | Fixed | The unchanged test passes |
| A revived source waits for its destination | `revived-source-waits-for-destination` | A clear error, but the whole volume waits | Every recovery needs every set. The status and the calls' errors name the missing one |
| A revival undoes half of a rename | `revival-splits-rename` | No fix is possible for a lost name | Rename `a` on the intact set to `b`, or to `c`, on the revived one. Once the transaction's records are collected, every surviving disk is the same in both histories, so no server can restore the name. The file is in `/lost+found`, and a directory has one name before any client is served |
| An intact file with an emptied block is reported | `fsck-suspects-intact-files` | Fixed for revivals | The write time and the epoch of an existing chunk show every loss. For a check of all files, see [below](#a-power-loss-under-load-and-the-open-cases) |
| A lost write leaves a published file empty | `revival-publishes-empty-file` | Clear error | The library and the mount give `EIO` |
| Two former members confirm writes | `isolated-former-members-confirm-writes`, `revival-beside-running-members` | Fixed | See [witness-lease.md](witness-lease.md) |
| All three former members confirm writes | `former-set-reaches-other-set`, `isolated-former-set-confirms-write` | Fixed once another set has answered them. Before that, no fix is possible within P6 | A complete set that reaches only one client has the same inputs whether the store and the other sets are down, when it must serve, or have revived it |
| A lost change involved no other set | `revival-hides-loss-within-set` | No fix is possible | Overwrite a small file on the lost members, or do not. Every surviving disk is the same |

## A second model's check

| Verdict | Attempt | Result |
|---|---|---|
| A revival undoes half of a rename | Each placement of the inode and the two names | It holds for a lost new name. It holds for two names with the inode on the revived set, where a `link` leaves the same disks. It is refuted for an inode on an intact set: its link count of 1 shows that the revived set's name was removed. That case is now fixed |
| A lost change involved no other set | The store's high-water marks, and the later rename of a parent directory | It holds. They can show that something was lost, but not which file |
| All three former members confirm writes | They reach another set, but not the store | Refuted, and fixed: a complete set asks a witness too. The argument holds until the first answer |

| Find | Test | Fix |
|---|---|---|
| A survivor from an old copy of a disk had missed a finished move. 10 of 40 files read as zeros, since their writes preceded the copy | `restored-survivor-misses-move` | A set that adopts slots without their records counts every change as later. The block check alone would miss an overwrite of a chunk that the survivor had already copied |
| An append to an empty suspect file kept the placeholder byte as content | `suspect-file-is-copied.append` | Its writes give `EIO`. Removing the byte at an append would still misplace a write after `lseek` to the end |
| After a hole in its first block, `cp`, `tar -S` and `shoal cp` copied a sparse suspect file | `suspect-file-is-copied` | A suspect file shows no holes, and the mark no longer adds a block |
| `fsck --repair`, the advice for revivals before 0.3.0, found no fault and so checked no content | `fsck-omits-earlier-revival.repaired` | The upgrade's recovery, and `--force` |

`revival-mixes-versions` and `revival-under-load` found nothing.

`failover-without-store` measured these stalls in seconds, for one publish on each of two sets, after 26 s without the store. It is one run of each build, at a load average above 100.

| The leader gets | 0.3.0 | With the witness lease |
|---|---|---|
| `SIGKILL` | 0.33, 0.35 | 0.33, 0.19 |
| `SIGTERM` | 0.002, 0.004 | 0.006, 0.010 |
| `SIGSTOP` | 0.69, 0.59 | 0.57, 0.49 |
| A restart of all servers but one | 0.50 | 0.57 |

| Changed test | Review |
|---|---|
| `TwoRestartedProcessesContinueWithoutTheThird` | It no longer read from two restarted members without the store. `failover-without-store` does, beside a complete set |
| `RolledBackDiskWaitsWhileTheStoreIsDown`, `restored-disk-confirmed` | They had to write within the lease's term. Both now have a second set as the witness, and the same checks |
| `fsck-suspects-timed-out-write` | Its added write avoids a mark of an intact file, which the README lists |
| `repair-of-reachable-cycle` | It no longer checks that the revival closed a cycle. Its check of the result is unchanged |
| The other rewritten and deleted ones | As strict, or they need a client beside the repair, which the fence excludes |

## Confirmations

A confirmation now starts a recovery [only on evidence of a loss](bug-lossless-confirmation-starts-recovery.md).

Applying an uncertain election fences the set, like a revival. The controller starts a recovery for each election that the set's record lacks,
and only the fence of a later incarnation ends that wait. `confirmation-splits-rename` gave `EIO` before, and passes.

| Question | Options | Choice |
|---|---|---|
| Who starts it | `confirm-disks`; the election's log entry | The entry. The set could otherwise free a file before the command reaches the store |
| Which files are marked | Those of a revival; only those whose records disagree | The latter, since the times would mark intact files that were in use at a power loss. The former once [a loss is proven](#a-dropped-overwrite) |
| A dropped incoming move | Ignore it; adopt it like a revived set | Adopt it, since the recovery waits for an owner of every slot. Not tested |

The cost is that a confirmation without a loss also evicts all clients, and needs the store. Such elections were expected to be rare in the random simulation, but 14 of 150 seeds
evicted a client. Its workers now reconnect, and the interrupted operation has an unknown outcome. `power-loss-two-return` accepts no loss, so it requires that no file is marked.

`restored-disk-confirmed` stays: create a file on the restored and the absent member after the snapshot, or do not. The running disks are the same.

### A dropped overwrite

`confirmation-drops-overwrite` and its variant `inode` left 8 and 9 of 12 files with two versions and no mark. Both now pass, as does `power-loss-marks-intact-files`.

A reply's clock is the timestamp of a committed entry. The write that closes a change gives the inode's set the clock of each chunk's set, and a chunk's write carries that of the inode's set.
Each set keeps the greatest clock for each other set. If one exceeds the confirmed set's clock at its election, committed entries were dropped, and the rules of a revival apply.
A time for each set in the inode would mark fewer files after a loss, but would add up to 4 KiB to the record that each write changes.

| Remainder | Verdict |
|---|---|
| The inode's set keeps the opening of a write, but drops its own chunks and the close, and nothing later reached another set | Open: a [second reading](verdicts.md#second-readings) found that these histories permit an error. History 1: the power fails before those entries are written, and the write is unfinished. History 2: they are committed and acknowledged, and the disk is restored to the same point. The running disks are equal. Marking every unfinished write would give `EIO` after history 1, to a file whose synced bytes P1 protects. `confirmation-drops-end-of-write` shows history 2 (K11), and is expected to fail |
| A dropped truncation of chunks | Fixed: `FinishTruncation` carries the clocks of the chunks' sets. In `confirmation-drops-truncation`, 8 of 12 files that had been emptied and extended had their old content without a mark before. The first version also kept the clock of a trim that followed the election, and so marked an intact file in seed 1021 of the random simulation. Such a reply now has `uncertain_after`, and is ignored |
| The prefix of a short write | Fixed: its abandonment carries those clocks. `StripeStateTest` and the scenario `stalled-write-on-full-volume` each check one half. No test restores a disk |
| The set that had the clock was drained, or lost it too | Fixed for a drain: every handoff merges the source's clocks into the destination's, which only a unit test checks. Two losses can leave no record, which is open like the first row |

## A survivor from before the upgrade

A chunk of an earlier release has no `written_at`. If a set was revived after the upgrade from a member that had missed overwrites before it, 7 of 8 files mixed two versions without a mark
(`revival-after-upgrade-mixes-versions`).

| Option | Result |
|---|---|
| Every undated chunk counts as later, at every revival | Rejected on paper: it would mark old files for good |
| Such a survivor counts every change as later, like one that missed a move | Rejected on paper: it would also mark small files whose names are on other sets |
| Each set records its first command of version 3, and undated chunks count only if the survivor had none | Chosen. A survivor with that command has all earlier ones. The cost is a mark on each large file of that set that has a chunk elsewhere, also an intact one |

## A block that an earlier release has emptied

No fix is possible for the mark of such an intact file. A second model could not refute this. Under an earlier release, a chunk on set S ends before block B.

1. A write to B maps the block, and fails before it reaches S. S is later revived from a member that has every entry.
2. That write succeeds on two members of S, and S is revived from the third.

Once the logs are trimmed, both have B in the block map, and a chunk that ends before B without `written_at` or `former_end`. The inode has no `failed_write_bounds`.
A later `utimensat` gives it the same times in both. The check must mark the file in history 2, so it does in history 1. `fsck --accept` then makes it readable.

## A degraded set without a witness

No fix is possible. Two members of a set and a client reach only each other and sets that lack a member too.

1. The third members and the store are down. P6 without its exception requires a write to succeed.
2. They are cut off instead, and each set was revived from its third member with `--lost`. A write that succeeds is lost.

The reachable disks and messages are the same. Only a product without revivals beside silent members could serve in the first history.
`WitnessLease::is_valid` stays within P6's exception, with one addition: a complete set without slots is no witness, since it may have been removed before the revival.

## A power loss under load, and the open cases

A model that had written none of the code tested the consent for torn frames together with the recovery. Each test below failed before its fix.

| Fault | Test | Fix |
|---|---|---|
| A confirmation 60 s after a power loss marked an intact preallocated file. Its inode's set had fenced the interrupted write, whose blocks stayed mapped | `power-loss-marks-intact-files.late-recovery` | The inode keeps the chunks of fenced writes, and the check skips only those and the chunks of open writes |
| A confirmation dropped appends to existing chunks. 12 of 24 files had wrong content without a mark | `confirmation-drops-append` | Its recovery compares the end of each chunk too |
| That comparison marked a file whose block a hole or a truncation had emptied | `fsck-suspects-intact-files.repair` | A chunk keeps its former end |
| `confirm-disks` exited with 0 while no member of a group answered | `confirm-disks-misses-silent-group` | It names the group and fails |
| An inode on an intact set kept its old name | `revival-restores-old-name` | The name is removed if the intact sets' names equal the link count. A check of all files knows no intact set, so it still raises the count |
| A second revival under 0.3.0 hid an earlier one, and 4 files read as zeros | `fsck-omits-repeated-earlier-revival` | Any earlier revival starts the upgrade's recovery. The cost is one recovery of a volume that 0.3.0 had repaired completely |
| Calls waited for their whole timeout while a set was missing | `revived-source-waits-for-destination` | The fence names a set that has been silent for 20 s. A call to that set still waits, as does a mutation of which an attempt may have run |

| Still open | Attempt, by reasoning |
|---|---|
| A set that was revived before 0.3.0 was drained | A check of all files at every upgrade would find the zeros. It would also stop every upgraded volume, and mark its old files with emptied blocks. An id counter above 2^32 would narrow that, but a set reaches it after 5 days of 10,000 creations a second |
| An earlier release's revival lost an overwrite | Neither the chunks nor the inode have a time to compare, so every large file of that set would need a mark |

| Changed test | Second reading |
|---|---|
| Simulation workers reconnect | Weaker: any recovery passed, and its marks were accepted. A recovery now needs a revival, a confirmation or a torn frame, and only a revival's marks are accepted |
| `power-loss-two-return` | As strict, except that an evicted operation has an unknown outcome |
| `torn-last-frames` | It repeated the command until a leader existed, which hid the false success. The first success must now suffice |
| Fixtures that give consent | They cannot detect a needless wait for consent. `PowerLossTest` and `two-damaged-last-frames.single` do |
| `removal-after-recovery`, `revival-with-high-id-counter`, `isolated-set-misses-revival`, `restore-reuses-revival-number` | They now require that an inode on an intact set has lost its old name. This change has had no second reading |
