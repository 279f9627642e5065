# `shoal cp --resume` replaced a file that a job was writing

Found by a model that tested restores independently: `resume-replaces-surviving-hard-link`. One of two links was removed and restored. If the walk visited the missing name first,
it copied that, and replaced the surviving name by a link to the copy. The job's later writes reached no name.

**Fix.** `--resume` replaces no name. A first walk finds the existing copy of each source inode with several links, and the second links the missing names to it.

A second tester found three bugs in the first version of that fix:

| Script | Cause | Fix |
|---|---|---|
| `resume-refuses-separately-restored-links` | Two equal, separate copies of one inode were an error in every run | Both stay, with a warning. Either may be open, so only `--overwrite` links them |
| `resumed-copy-ignores-signal` | The first walk had its own `Progress`, so it missed signals and hid timeouts | It shares the command's, and only drops the errors that the second walk repeats |
| `resume-copies-wrong-access-times` | The first walk advanced the source's access times | It records the times that it finds. `O_NOATIME` would not do: only a file's owner may use it |

A third found `overwrite-omits-link-changed-before-its-copy`: a linked source that changed between the two walks was reported as changed during its copy, and omitted.
The first walk's result is now only a candidate, which the second discards if the source has changed before any of its names was copied.

Postponing the missing names would need no second walk, but would keep every directory with such a name open, and without its metadata, until the end.

**Costs.** `--resume` and `--overwrite` list the existing directories twice, and keep about 30 bytes for each.
