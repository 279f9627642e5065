# The backup script's check of `/lost+found` failed complete backups

Found by a model that tested the operator's tools independently, as a regression of [that check](bug-snapshots-omit-lost-and-found.md). A run saved `tree` and then failed.

| Trigger | Cause | Fix |
|---|---|---|
| A lost directory in `/` | `find` calls `stat` on each directory of the root | `ls -U` lists only the names |
| A user's `/lost+found-sorted` | The pattern was `lost+found*` | It matches only the names that a recovery uses |
| An empty `/lost+found` and a root-squash credential | The directory has mode 0700 | A mount with the administrator's credential reads it |

**Failed attempts.** `shoal mount` refuses `admin.toml` for its key `config_servers`. `shoal find` squashes root too, and prints no directories.

**Costs.** While such a directory exists, each run mounts the volume once more, and needs `credential = PATH` on one line of both configuration files.
A lost `/lost+found` still fails each run, because its `EIO` does not prove that it is empty.

**Tests.** `lost-root-entry-fails-every-backup`, and `empty-lost-and-found-fails-backup` with its variant `similar`.
