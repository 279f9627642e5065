# The backup keeps immutable generations

The backup was one directory, `tree`, which each run replaced. A run during a restore followed the incomplete project, so the files that were not restored yet were in neither copy.
Two fixes tried to detect the restore, through [`/proc/*/fd`](bug-backup-erases-itself.md) and [`/proc/locks`](bug-backup-misses-restore-outside-container.md). A restore on another host leaves no trace in either, and
`backup-erases-restore-through-bind-mount.other-program` still lost files. A run between the loss and the start of the restore did too.

**Decision.** A run adds a directory, and never changes, renames or removes an existing one. It then needs no knowledge of restores. Both detectors, the lock in `shoal cp`, the two renames and their recovery are deleted.
The script became the program `shoal-backup-project` of the package, and its tests run that file.

| Rejected | Reason |
|---|---|
| Keep the last N generations | A restore that spans N runs loses its files, so it is a timeout. The administrator can still choose that, with the manual's one line |
| Remove a generation whose paths all exist in the new one | A file that `cp` is restoring exists under its name, with a part of its content |
| Refuse a run that removes many files | A guess, which fails the backups after a real cleanup and misses the loss of a small directory |
| Keep `tree` as the name of the newest generation, or as a link to it | `cp -a` resolves paths again for each directory, so it would continue in the new generation, and could exit with 0 without some files |
| Apply the first diff to the `tree` of an earlier release | It needs the earlier states of an interrupted run, and release 0.4.0 could leave a damaged `tree`. One run with checksums is right for all of them |

**Costs.** Space grows until the administrator removes generations: each has its changed files and a copy of every directory. A run no longer unlinks the previous tree, or lists it three times.
Every unchanged file now has several links, so a full run selects its basis by the inodes that have one name in the previous generation, with a `sort` of all paths.

**Tests.** The four `*backup-erases-*` scripts, which now also require that the restore completes, and `killed-backup-keeps-tree`.
