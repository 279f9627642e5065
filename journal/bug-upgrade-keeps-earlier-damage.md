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
