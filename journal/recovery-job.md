# One fenced job recovers the volume after a revival

## Problem

A revived set served at once, and `fsck --repair` came later, beside the clients. Each hazard of that gap had its own mechanism: retained orphans,
`StableInodes`, a gate on reads of wide directories, a restoration before each handoff, and a content check that depended on a file's change time.
Ten expected failures remained, and two scripts found more. In `fsck-omits-lost-overwrite`, 8 files mixed two versions while `fsck` printed `Clean`.
In `lost-set-blocks-volume`, no command made a wide directory listable after a set had lost three disks.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Who drives the job | A command that can be run again; the configuration leader | The leader. With a command, a closed terminal leaves the volume stopped, and an upgraded volume with an unrepaired revival needs the retained orphans until somebody runs it. The scan stays in `tools/fsck`, and the controller gets it as a function, since it needs the client |
| A set that is silent at the revival | Refuse the revival; wait | Wait. A refusal needs a way to revive two sets at once, and a set can fail just after the check. A revived set answers no request for a slot, not even a server's, until every intact set has logged the fence. For a set that lacks the fence, the outage merely continues |
| Where a client learns the incarnation | The layout; the first reply that serves it | The first reply. A layout can come from a stale server, which would evict a client that has seen nothing |
| Names of lost inodes | Remove them; keep them | Keep them until `--accept`. They are the only record of which files were lost. The job raises every id counter above them |
| The time of a file's last chunk write | Its change time; a new field | `chunks_changed_at`. The change time also marks files that were only renamed, or whose write timed out. Old files fall back to it |
| The block check | Inside fsck's second scan; one request for each chunk | Requests. The second scan tracks whole buckets, so with thousands of objects in each, every few hundred large files would cost a scan of the stopped volume |
| A set without a survivor | A new set id; the same id with an empty log | The same id. It then equals a survivor that missed every move, and the adoption of missed moves already covers handoffs in progress |
| A lost set without slots during a restore | `revive-set --lost`; `drain-set` | `drain-set`, as outside a restore. The restore removes it only once the other sets have reported every slot. An earlier removal could trust a stale layout |

The first rules covered only files over 1 MiB. They missed the main job: the survivor has the empty temporary file, its write is lost, and the rename's
new entry is on an intact set. So an entry on another set that is later than the survivor also marks the file. That marks files which were only renamed too.

A fenced volume cannot be helped by its clients, so the job must not depend on them. A public `/lost+found` used to fail the repair, and now gives `/lost+found.1`.
A lack of space skips the naming. A widening that cannot finish is ignored instead of awaited.

## Measured

One run each, with 300,000 renamed files of one byte in one wide directory on two sets. The 32-core machine had a load average of 100 to 150.

| Revival | Until the volume is healthy | Peak memory of the configuration leader, from 40 MiB |
|---|---|---|
| From a survivor that lacked nothing | 5.2 s | 59 MiB |
| Without a survivor: 75,472 files went to `/lost+found` | 45 s | 152 MiB |

`fsck --accept /` then took 30 s for about as many dangling names. One name at a time, it had taken 54 s for a third of them.

## Wrong guesses

- The marking took an inode that `get_many_attributes` omitted for missing. That request also omits inodes with large ACLs, so those files would have gone unmarked. Omitted inodes are now read one by one.
- The first fence skipped the sets whose record had a revival. That includes sets that an earlier release had revived and repaired. Each set now decides for itself.
- `recovery-under-crashes` reported mixed files in 5 of 8 runs. The scenario had accepted the losses while its readers were still in a backoff.
- The check in the client's reader was taken to cover every read. A mount also gets a small file's content with its watch, and the kernel reads no file of size 0.
  Failing the `open` would add a request to it, so the mark gives an empty file one byte, which the acceptance removes.
- A scan counted as a snapshot only if no set's clock had advanced, so dangling names cost 17 scans. In a fenced volume, the absence of intents suffices.
- A source whose handoff was complete but unrecorded made the ownership check wait for the store. It now counts like one that is handed off.

## What stays

- `verify_ownership` and the adoption of missed moves. The restore's `Reconciler` copies the sets' state to the store, and this needs the opposite direction, logged by the set.
- The layout's revival count. It drops redirects, ends attachments and skips ids, and old log entries carry it.
- The rules for restorable slots in `wide_directories.cc`, which old log entries and repeated imports need.

## Not done

- The fence begins with the revival, so the volume also waits for the first spare's copy. Fencing after that copy would shorten the stop.
- A phase starts again from its beginning after a change of the configuration leader.
- A chunk that an earlier release wrote has no `written_at`. If a survivor lags since before the upgrade, a lost overwrite of a file whose inode it holds is not marked.

## Replaced tests

| Test | Change |
|---|---|
| `repair-beside-renames`, `rename-before-cycle-repair` | No client runs beside a repair. Replaced by `recovery-under-crashes` and `lost-set-under-crashes` |
| `removal-before-repair`, `revival-leaves-file-without-name.early-removal` | Replaced by `removal-after-recovery` and, for old data, `upgrade-frees-unrepaired-files` |
| `isolated-set-misses-revival`, `revived-source-waits-for-destination`, `revival-after-widening-and-move`, `handoff-during-widening-after-revival` | They now require that nothing is served or moved before the recovery, and that the files are intact after it |
| `harness/lost_appends.py`, `fsck-after-lost-write-to-emptied-block` | They also require `EIO` before the acceptance |
| `full-volume-refuses-repair` | The volume is full before the revival, since the repair follows at once |
| `fsck-suspects-timed-out-write` | Set 2 gets a change after the file's last acknowledged write. Without one, that write itself may have been lost |
| `fsck-suspects-intact-files` | Its inodes are on the revived set, where the block check applies |
| `FileIsUnverifiedWhileAWriteFromBeforeTheRevivalIsOpen` | Such a file is marked. Replaced by `ReportsASuspectFile`, beside `fsck-omits-interrupted-writes` |
| `restore-drops-revival`, `restore-adopts-revoked-members`, `isolated-former-members-confirm-writes` | They also wait for the end of the recovery before their next step |
| Those that read a file whose lost rename left the revived set, that run a workload until just before the failure, or whose survivor missed a recovery | They accept the marks, and then check the content as before |

## One member could start a recovery

The upgrade starts a recovery when heartbeats show a revival by an earlier release. Once a heartbeat also reported uncounted revivals, the scenario `diverged-state`
failed on 5 of 5 seeds: one member's changed `revival_version` fenced the volume and evicted every client. The controller now takes the second greatest reported count.
Taking the leader's was rejected, because the diverged member can lead. The scenario is unchanged.
