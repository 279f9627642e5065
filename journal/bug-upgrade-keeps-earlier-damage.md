# Damage of release 0.4.0 outlasted the upgrade

## Backups

A model that tested the operator's tools independently wrote `upgraded-backup-keeps-earlier-damage`. What the script of 0.4.0 had erased or wrongly linked stayed so, while each run exited with 0.

**Cause.** The new script took the earlier `complete` as the base of a diff.

**Fix.** While `source` is missing or empty, the script creates `needs-full-run` before it writes `source`, and removes it after the next whole run. Such a run compares checksums.

**Rejected.** Writing `source` only after the full run: a first backup that is killed between its renames would leave a `tree` that every later run refuses.

**Cost.** The first backup after the upgrade reads the whole project.

**Test.** The script, which builds both kinds of damage directly, and makes the first run fail.

## Access times

See [bug-purge-trusts-incomplete-access-times.md](bug-purge-trusts-incomplete-access-times.md).

## Files that 0.4.0 has accepted (open)

`upgrade-keeps-old-marks.accepted` shows data in their holes, and is expected to fail. No record tells such a file from an intact sparse one, except its chunks.
Two fixes were rejected on paper. Reading every chunk for `SEEK_HOLE` makes each sparse copy as slow as a dense one. A recovery at the upgrade of each volume that has had one stops it for hours, unasked,
and [marks intact old files](verdicts-recovery.md#a-block-that-an-earlier-release-has-emptied).
