# The acceptance of a project also accepted its files

**Found by** a model that tested recoveries independently. The manual says to clear `suspect_project` with `shoal fsck --accept`. A marked file of that project then read 9 old and 7 new MiB, and `fsck` was clean.

**Cause.** `--accept` takes a whole tree, and nothing cleared only [the project's mark](bug-lost-project-directories.md).

**Fix.** For a path that is a marked project, the command clears that mark, skips its tree, and says so. A directory above it still accepts both.

**Rejected.** A `project set` that clears the mark: a script that sets limits would hide a lost snapshot.

**Cost.** The acceptance of a marked project's files takes two runs, so a repeated command does more than the first.

**A regression of that fix,** found by a model that read it. `--accept PROJECT --accept TYPO` cleared the mark and then exited with 1, so the corrected command accepted the files.
So did one command that named the project twice. The marks of the given projects are now cleared last, after everything else has succeeded.
The summary also counted a project as a file. It now counts projects separately.

**Remaining.** A timeout or an interruption within that last step can leave a mark cleared. Ending that needs separate options for projects and files.

**Test.** `accepting-project-accepts-its-files`. It failed before the second fix with either command.
