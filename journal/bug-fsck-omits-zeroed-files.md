# `fsck` printed `Clean` for files that a revival had zeroed

Found by a model that tested the operator's tools independently. The second trigger was found by a model that checked the remedy for the third.

`fsck` compares a file's chunks with its block map only if the file has not changed since the last revival, because
[intact files can fail that comparison](bug-fsck-suspects-intact-files.md).

| Trigger | Cause | State | Test in `operator/` |
|---|---|---|---|
| The revived set was drained first | Only that set had the time of its revival | Fixed: each handoff passes it on, as `source_revived_at` | `fsck-omits-drained-revival` |
| A write had timed out during the outage | The file was skipped until its open write expired | Fixed: `fsck` waits for that, and is `Incomplete` after its timeout | `fsck-omits-interrupted-writes` |
| The file changed after the revival, as by a waiting append | The condition above | Open | `fsck-omits-changed-files`, expected to fail |
| An earlier release did the revival | It recorded no time | Open | `fsck-omits-earlier-revival`, expected to fail |

**Cost.** One more field in a set's counters. On a volume that was ever revived, `fsck` also scans the records of unfinished writes and truncations,
and just after a revival it can wait for their expiry. Neither fix checks a file that a later `fsck` without the drain would not check.

| Rejected by reasoning, and not built | Why |
|---|---|
| Use the greatest `revival_count_changed_at` as the time | Each added set advances it, so files that were verified and touched, or created later, would be checked |
| Use the time of the upgrade for an earlier release's revival | It would report intact files from the whole period between the revival and the upgrade |
| Check every file whose id predates the revival | A later hole or failed write would report an intact file, and `touch` would end no report |
| In changed files, report only the mapped chunks that have no data at all | A failed write into a hole, and the holes of a file from an earlier release, leave the same records |

The procedure now stops the clients before the revival, and runs `fsck` before the repair, which changes the inodes that it corrects.
