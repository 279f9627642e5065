# Snapshots and the undo window

## Problem

An administrator could not undo an `rm -rf` or take a consistent backup. A snapshot has to cut across all replica sets, without a central server, without pausing
writes, and at no cost to a volume that takes none. [The manual](../docs/snapshots.md) describes the result. The starting point was a design on paper with a randomized model.

## Decisions

| Question | Options | Chosen, and why |
|---|---|---|
| How a cut is made | Pause all sets, or announce a timestamp ahead; or keep history at every 10 s boundary and let the home discard it | The second: a lost message only keeps more. It costs `snapshot create` a wait of up to 10 s. Raising all clocks to the boundary would avoid that, but would move file times by as much |
| Which records have history | Every project always, as designed; or only after `start_history` on every owner of slots | The second. The design needed it for the files outside every project anyway. Now there is one mechanism, and a project without snapshots frees its space as before |
| Where snapshots are listed | In the project's record, with the retention in usage replies; or a catalog of its own, which sets poll | Its own. The files outside every project have no record and send no usage |
| When a version is made | At every boundary, to be collected later; or only if the set's logged retention needs it | The second. A version can then expire only when that retention shrinks, so the collector scans exactly the affected end epochs, and the design's daily rescan is not needed |
| How reads work | The live client and mount over a read-only store; or one new request, a small reader and a FUSE server of its own | The second. Almost all of the live mount exists for leases, watches and the kernel's caches, and none of that applies to data that never changes |
| A file that was unlinked before a snapshot, and freed after it | Keep its blobs; or date its removal back to the unlink | The second. Files are freed 34 s after their unlink, so `rm -rf` followed by a snapshot would have kept everything, invisibly |
| A link or unlink that is resolved after a later write to its file | Leave the link count wrong, as designed; or correct the versions | The second: a restore takes a count of 1 for a file without hard links |
| A revival | "Snapshots can lose what the set lost", as designed; or narrow the set's retention | The second: a shorter listing would be silently wrong. No retention counts as one that starts now, so a handoff cannot make a revived empty set serve old epochs |

## Wrong guesses

- The first rule for a revival gave up only the epochs after the survivor's clock. But the survivor can hold an intent whose commit is older, and whose decision was
  removed after the lost resolution. It would be aborted, and a snapshot would show a renamed file twice. The loss now counts from the oldest intent. This was found by reading.
- The model said that about 15% of seeds show wrong content unless servers pass their clocks on. With real servers and 480 ms of skew, 0 of 30 random seeds did: other requests
  carry the clocks almost always. Two directed scenarios now let one set's clock jump by three epochs just before a truncation, and each fails without its half of the rule.
- A simulated full volume admitted every unlink under a snapshot, so that scenario could not test their refusal. On real disks of 128 MiB, 44 of 600 unlinks of files with
  32 KiB of attributes were admitted, and the rest got `ENOSPC`.
- The status first named snapshots only for a server that is "near full", below 10%. A volume of 64 MiB refuses writes at 11%, because the reserve counts as available. The limit is 20%.

## Evidence

Each of the eight safety rules has a scenario that fails without it. With all rules, 200 seeds of each of ten scenarios passed.

`scripts/measure-snapshots.sh` with `JOB_SECONDS=15 FILE_COUNT=3000`, on six servers and four mounts, in two alternating rounds. The machine's load was above 100 on 32 cores,
so the differences are within the noise, and the figures only exclude a large cost. They need an idle machine.

| Case | Without history | With history |
|---|---|---|
| Main job, operations/s; with a quota and an undo window | 1,044 and 1,114 | 1,163 and 1,342 |
| `rm -rf`, files/s; under a snapshot | 456 and 319 | 548 and 413 |
| `shoal rm -r`, files/s; under a snapshot | 4,227 and 4,396 | 4,704 and 3,894 |

## Not done

- Snapshot reads go to leaders, one request for each inode. They use neither batches nor other members.
- The size of a history is no metric.
