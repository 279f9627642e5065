# The user of a project's mount could not restore

Found by a model that tested release 0.4.0 independently: `project-mount-user-cannot-restore`. `shoal cp --snapshot` gave `EACCES` below a private directory, as did `shoal find --snapshot` and `--at`.

**Cause.** The search for the project started at the volume's root, and checked search permission on directories that the caller's path had never passed.

**Fix.** It starts at the directory that the kernel has resolved. Within the project, the snapshot's permissions apply from its root on, as before.
