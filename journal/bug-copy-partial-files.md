# Partial files of `shoal cp` were published, left behind, or confused with users' files

Found by a model that tested the library and the tree commands independently: `concurrent-copies-publish-empty-files` and
`resume-leaves-partial-files`. The second half of K21 is the removal of a user's `.NAME._shoal`.

**Cause.** All copies shared one partial name, and `rename` cannot verify its source's inode. Only a new partial file of the same name removed an old
one.

**Fix.** A partial name ends in a 36-bit checksum of the rest, and on the host it also contains a random id of the command. A copy removes the partial
files of each existing directory that it enters, and refuses to copy one. The host rename uses `RENAME_NOREPLACE`. A `flock` on the directory was
rejected: `flock DIR shoal cp ...` would deadlock.

**Cost.** One listing of each existing directory. Concurrent copies to one directory can both fail.

**Open.** On a host file system without `RENAME_NOREPLACE`, the check for an existing name and the rename remain two steps.

**Tests.** The two fault tests, `CopyKeepsAFileWhoseNameResemblesAPartialName` and `ResumedCopyCompletesWhatIsMissing`. The last and
`resume-leaves-partial-files` were changed to use the new partial names.
