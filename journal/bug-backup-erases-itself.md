# The documented backup damaged its only copy

Found by models that tested the operator's tools independently. The script of `docs/backup.md` changed `tree` in place, and took missing evidence for permission.

| Script | How it showed |
|---|---|
| `nightly-backup-erases-tree-during-restore` | A failed diff counted as a removed base snapshot, so a run against the new, empty project erased the backup |
| `nightly-backup-erases-directory-during-restore` | A run erased what a restore into the same project had not yet copied |
| `terminated-mount-erases-backup` | After the mount had ended, `rsync --delete` copied the empty mount point, and the script wrote `complete` |
| `full-backup-keeps-separated-hard-links` | rsync separates no links that only the destination has |
| `full-backup-removes-hard-linked-files` | The volume failed after the removals and before the copies. The variant `renamed` lost a renamed directory |
| `backup-omits-rsync-attributes` | One `--xattrs` skips `user.rsync.%*` |

**Fix.** A run builds `next` from hard links to `tree`, changes no shared inode, and replaces `tree` by two renames. It reads the snapshot through a descriptor.
It compares the volume's id and the project's inode number with the file `source`. A directory without that file is accepted only if the project has the snapshot that `complete` names.
It neither replaces nor removes a tree that a process has open.

Another independent model found three bugs in that version:

| Script | Cause | Fix |
|---|---|---|
| `backup-keeps-old-content-after-latin1-name`, and its variant `link` | In a UTF-8 locale, bash's `read -d ''` consumes the NUL after a lead byte. The next file stayed in `next`, where rsync skipped it or changed it in place | `LC_ALL=C` and `--ignore-times` |
| `backup-erases-restore-through-bind-mount` | Open files were compared by path | Directories are compared by device and inode too. Files are not, since the trees share them, and a removed file stays readable |
| `backup-erases-restore-from-next` | After a kill between the renames, the script went back to `old` and removed `next`, which the manual calls the backup | It completes the renames, and neither renames nor removes an open `next` |

The manual also called the partial `next` of an interrupted first run the backup. Only `old` shows that `next` is whole.

**Failed attempts and rejected options.**

| Option | Verdict |
|---|---|
| Remove the linked files from `tree` before a full run | The first fix. A failure of that run, or one file with `EIO`, then lost unchanged files |
| Accept any project if `source` is missing | Left every existing backup directory unprotected in its first run |
| `--link-dest=tree` | Links two separate source files to one inode if their content and attributes agree. So the basis has only the files with one link |
| Only document `flock` for the restore | Does not protect the commands of the earlier manual |
| Let `shoal cp` lock its source's ancestors | Would disturb other users of `flock` on `/` or `/backup`, and covers no other tool |
| A symbolic link to the current generation | Atomic, but `shoal cp` does not follow its operand. `mv --exchange` needs coreutils 9.5 |

**Costs.** Each run links and unlinks every file once, and needs space for both versions of the changed files. A failed run's progress is discarded, and one unreadable file fails every run.
The script needs `getfattr` and coreutils 8.32, and lists the backup's directories three more times to find the open ones.

**Tests.** The scripts above, `backup-verifies-its-source`, and `killed-backup-keeps-tree`, which kills every command of an incremental and a full run, before and after its work.
