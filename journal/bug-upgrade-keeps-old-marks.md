# Files that 0.4.0 marked kept two bugs

Found by a model that tested the recovery's fixes independently, with the programs of both releases.

| Find | Cause | Fix |
|---|---|---|
| `upgrade-keeps-data-in-holes`: after its acceptance, such a file had data outside its block map, so `cp` copied zeros | Only a recovery repaired block maps, and only of files that were still suspect | `fsck --accept` repairs the file's map first. A forced recovery repairs those of all files |
| `upgrade-marks-accepted-file-again`: a recovery without a loss marked it again | Only the new mark records `failed_write_bounds` | An acceptance repeats the mark, in the same command |

Both steps run for every suspect file, since an inode does not show which release has marked it. Inferring that from `failed_write_bounds` was rejected:
an unfinished write of the whole file gives an old mark the same bounds. The repair reads the map before it changes it, or an acceptance would fail on a full set.

**Costs.** An acceptance makes one request for each MiB of the file, up to 65,536. A forced recovery always scans the chunks once more, and reads one range of the map for each extent after a hole. It [reads the chunks](bug-forced-repair-fills-holes.md) that disagree with the map.

**What stays.** Nothing records that 0.4.0 has accepted a file, so only `fsck --repair --force` repairs its holes, and that recovery can mark it once more.

**Test.** `upgrade-keeps-old-marks`, with a volume that 0.4.0 has written. All three of its checks failed before.
