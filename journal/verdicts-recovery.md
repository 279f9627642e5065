# Verdicts on the known issues of revivals, restores and fsck

[recovery-job.md](recovery-job.md) has the design, and the changes to these tests.

| Row | Test | Verdict | Evidence |
|---|---|---|---|
| A lost overwrite is not reported | `fsck-omits-lost-overwrite` | Clear error | Exactly the overwritten files give `EIO`, with their inodes on either set |
| A set loses three disks | `lost-set-blocks-volume` | Fixed | Passes, also if the set had the root directory |
| A set misses another's revival | `isolated-set-misses-revival` | Fixed | The second name is not served before the link count is raised |
| A revival goes uncounted | `lost-revivals-reuse-inodes`, `revival-with-high-id-counter` | Fixed, with one case open | Freeing no longer depends on a count. New ids exceed every id that a record names, and start at a random offset below 2^33. Open: a release before 0.3.0 revived a set that was then drained. Only an id counter above 2^32 shows that, which a large volume reaches too. So no recovery starts by itself, and `fsck --repair --force` is needed |
| A file changes before `fsck` | `fsck-omits-changed-files` | Fixed | The mark precedes every client, and writes keep it |
| A release before 0.3.0 zeroed files | `fsck-omits-earlier-revival` | Fixed | The upgrade's recovery checks the blocks of every large file. It also runs if 0.3.0 has repaired the volume since, unless 0.3.0 revived the same set again |
| A timed-out write is reported | `fsck-suspects-timed-out-write` | Fixed | Only acknowledged writes count, if the inode's set is intact |
| A full volume refuses the repair | `full-volume-refuses-repair` | Fixed | The recovery may use the reserve |
| The status asks for a repair after 8 revivals | `revival-with-high-id-counter` | Fixed | That warning and the adoption of counts are gone |
| A restore waits for a lost set without slots | `restore-waits-for-empty-set` | Fixed | The unchanged test passes |
| A revived source waits for its destination | `revived-source-waits-for-destination` | Open: the whole volume now waits | Every recovery needs every set, and the status names the missing one |
| A revival undoes half of a rename | `revival-splits-rename` | No fix is possible, with one case open | Rename `a` on the intact set to `b`, or to `c`, on the revived one. Once the transaction's records are collected, every surviving disk is the same in both histories, so no server can restore the name. The file is in `/lost+found`, and a directory has one name before any client is served |
| An intact file with an emptied block is reported | `fsck-suspects-intact-files` | Fixed for revivals | The write time and the epoch of an existing chunk show every loss. A check of all files has no time to compare with, so there it stays a spurious `EIO` that `--accept` ends |
| A lost write leaves a published file empty | `revival-publishes-empty-file` | Clear error | The library and the mount give `EIO` |
| Two former members confirm writes | `isolated-former-members-confirm-writes`, `revival-beside-running-members` | Fixed | See [witness-lease.md](witness-lease.md) |
| All three former members confirm writes | `former-set-reaches-other-set` | Fixed once another set has answered them. Before that, no fix is possible within P6 | A complete set that reaches only one client has the same inputs whether the store and the other sets are down, when it must serve, or have revived it |
| A lost change involved no other set | None | No fix is possible | Overwrite a small file on the lost members, or do not. Every surviving disk is the same |

## A second model's check

| Verdict | Attempt | Result |
|---|---|---|
| A revival undoes half of a rename | Each placement of the inode and the two names | It holds for a lost new name. It holds for two names with the inode on the revived set, where a `link` leaves the same disks. It is refuted for an inode on an intact set: its link count of 1 shows that the revived set's name was removed. That case is open. The repair would have to remove a file's name, and several tests of raised link counts rely on both names |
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

Applying an uncertain election fences the set, like a revival. The controller starts a recovery for each election that the set's record lacks,
and only the fence of a later incarnation ends that wait. `confirmation-splits-rename` gave `EIO` before, and passes.

| Question | Options | Choice |
|---|---|---|
| Who starts it | `confirm-disks`; the election's log entry | The entry. The set could otherwise free a file before the command reaches the store |
| Which files are marked | Those of a revival; only those whose records disagree | The latter. By reasoning, the times would mark intact files that were in use at a power loss. So a dropped overwrite of a large file stays open, as does any dropped write of a file with an unfinished one |
| A dropped incoming move | Ignore it; adopt it like a revived set | Adopt it, since the recovery waits for an owner of every slot. Not tested |

The cost is that a confirmation without a loss also evicts all clients, and needs the store. Such elections were expected to be rare in the random simulation, but 14 of 150 seeds
evicted a client. Its workers now reconnect, and the interrupted operation has an unknown outcome. `power-loss-two-return` accepts no loss, so it requires that no file is marked.

`restored-disk-confirmed` stays: create a file on the restored and the absent member after the snapshot, or do not. The running disks are the same.

## A degraded set without a witness

No fix is possible. Two members of a set and a client reach only each other and sets that lack a member too.

1. The third members and the store are down. P6 without its exception requires a write to succeed.
2. They are cut off instead, and each set was revived from its third member with `--lost`. A write that succeeds is lost.

The reachable disks and messages are the same. Only a product without revivals beside silent members could serve in the first history.
`WitnessLease::is_valid` stays within P6's exception, with one addition: a complete set without slots is no witness, since it may have been removed before the revival.
