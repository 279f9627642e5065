# Projects after a revival

Found by a model that tested recoveries independently.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| No command removed the name of a project whose root was lost | Only `project remove` may remove such an entry, and it needs the inode | `Client::remove_directory` removes it once the inode is known to be missing. `fsck --accept` names a path that it cannot remove | `lost-project-name-cannot-be-removed` |
| A lost wide `/lost+found` was created again in a project, which `fsck --repair` could not correct | The repair took the project of a directory's first entry, but those of `/lost+found` keep their files' projects | It prefers the project of the entry that names the directory | `recreated-lost-and-found-joins-project` |

A rename onto a lost project's name still gives `EBUSY`, as for an intact one, and `project remove` cannot resolve it.

## Lost limits and lists of snapshots (K19)

No fix is possible for the loss: a change of a limit involves only the home, so every surviving disk is the same with and without it. The other sets know the epoch of a lost snapshot, but not its name,
and the root of its tree is in the home's lost period. The first fix only logged each such project, and `fsck` was clean.

The recovery now marks the record of each project whose home may have lost changes, and of each that it creates again. `fsck` reports `suspect_project` with the path, until `fsck --accept`.
The test is `revival-hides-lost-project-limit`. The cost is a fault for the projects of that set that have lost nothing.
The snapshots of `/` have no such record, and a confirmation without a proven loss marks nothing: both are like any other lost change that involved no other set.
