# `project-mount-user-cannot-restore` (open)

Found by a model that tested release 0.4.0 independently. A project lies below a directory of mode 700, and its users reach it through `shoal mount --project`. They can
read and `shoal cp` its files, but `shoal cp --snapshot` of the same path gives EACCES. With --control, that directory has the mode 755.

**Promise:** docs/snapshots.md: "Any client credential can read a snapshot. The permissions are those that the files had then".

**Trigger:** a path on a project's mount, and an ancestor of the project that the caller may not search.

**Cause, from reading:** resolve_snapshot_path (src/tools/tree/snapshot_source.cc) turns the start directory into a path from the volume's root, and find_project checks
X_OK on each directory of it, also on those that the kernel did not pass.

**Proposed fix:** take the project from the start directory's project_id, and check only the names after that directory.

**Same mistake:** `shoal find --snapshot`, and `--at` of both commands.

**Repeated:** 3 of 3, control 0 of 2.

**State.** No fix has been tried. The script is the test, and is expected to fail.
