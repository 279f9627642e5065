# `snapshot-during-import-cannot-be-restored` (open)

Found by a model that tested release 0.4.0 independently. A snapshot is taken while `shoal cp` imports a large file, so it has that command's partial file. The tree is
later removed by mistake, and restored as docs/snapshots.md says. Every directory above the partial file stays with the owner root and the mode 700, so its users reach
none of the restored files. No repetition helps, since nobody can remove a file from a snapshot. With --control, the import ends before the snapshot.

**Promise:** docs/snapshots.md, "Reading and restoring": "`--resume` adds what is missing". docs/backup.md: "The restore has the contents, holes, hard links, modes,
owners, ACLs, extended attributes and modification times".

**Trigger:** a snapshot, a time of the undo window or a nightly backup during any `shoal cp` of files over 1 MiB into the project, or after an interrupted one.

**Cause, from reading:** CopyVisitor::visit_file (src/tools/tree/tree_copy.cc) fails for a partial name in the source. leave_directory then sets the metadata of none of
its ancestors.

**Proposed fix:** skip a partial file of a snapshot or a backup with a warning, and do not count its directory as incomplete.

**Same mistake:** the restore of docs/backup.md, since rsync copies the partial file to `tree`.

**Repeated:** 3 of 3, control 0 of 2.

**State.** No fix has been tried. The script is the test, and is expected to fail.
