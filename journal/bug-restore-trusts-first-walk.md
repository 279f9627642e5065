# A restore trusted what its first walk had found

A model that tested the operator's tools independently wrote `restore-trusts-first-walk`. A job changed a destination file after the first walk of `shoal cp`.
`--overwrite` kept it, both that option and `--resume` linked the missing names to it, and the command exited with 0. The first walk is new in this release.

**Cause.** The second walk accepted the first one's candidate by its inode id. A candidate that was removed or renamed gave an error or a link to the moved file.

**Fix.** Before its first use, the candidate's path is resolved again from the copy's root, and must give the same inode id, size, modification time and change time.
Otherwise the name is compared or copied as if there were no candidate.

**Failed attempt.** The host's status had no change time, so the check missed a write that restored the modification time. A check by inode id alone would miss a renamed directory.

**Cost.** One path walk for each linked inode that already has a copy, and one name in memory for each existing directory.

**Tests.** The script, and `restore-links-to-moved-copy`, also with a destination on the host.
