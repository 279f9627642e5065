# The acceptance of a project also accepted its files

**Found by** a model that tested recoveries independently. The manual says to clear `suspect_project` with `shoal fsck --accept`. A marked file of that project then read 9 old and 7 new MiB, and `fsck` was clean.

**Cause.** `--accept` takes a whole tree, and nothing cleared only [the project's mark](bug-lost-project-directories.md).

**Fix.** For a path that is a marked project, the command clears that mark, skips its tree, and says so. A directory above it still accepts both.

**Rejected.** A `project set` that clears the mark: a script that sets limits would hide a lost snapshot.

**Cost.** The acceptance of a marked project's files takes two runs, so a repeated command does more than the first.

**Test.** `accepting-project-accepts-its-files`.
