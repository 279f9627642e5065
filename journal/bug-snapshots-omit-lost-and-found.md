# No snapshot has a project's files in `/lost+found` (open)

Found by a model that tested the operator's tools independently. After a revival had named a project's directory in `/lost+found`, no snapshot, undo window or backup had it, and all commands exited with 0.

**Cause.** The snapshot of `/` omits the entries of projects, and the project's snapshot has no path to that directory.

**Partial fix.** The backup script saves `tree`, and then fails while `/lost+found` or a numbered sibling has an entry. It does not ask for the entry's project, which would take a command for each of up to millions of entries.
The check comes last, so that its failure cannot prevent a backup. It misses a directory that was renamed from `/lost+found`, and an entry that is moved out during the run, which the next run saves.

**Not tried.** A `lost+found` in each project would give the snapshots a path. That changes the recovery, and a project's root may be lost too.

**Costs.** Each run mounts the whole volume once more, and needs to read its root. One entry fails the backups of all projects.

**Tests.** `backup-omits-lost-and-found`. `snapshots-omit-lost-and-found` is an expected failure.
