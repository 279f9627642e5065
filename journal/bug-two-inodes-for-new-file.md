# A new file got two kernel inodes

Found by a model that tested durability independently: `durability/renamed-new-file-gets-two-inodes`. An append through one descriptor overwrote
synced data of the other. K85, a creation event for an `open` that fails, had the same cause and is fixed.

**Cause.** To commit outside the directory's lock, MKNOD returned a node that was bound to its inode only in OPEN. A lookup of another name in
between created a second node.

**Fix.** A creation commits before its reply, and a file's node id is always its inode id. The deferred commit and the retraction of events are deleted.

**Failed attempt.** Always answering CREATE is simpler, but a concurrent lookup unhashes the negative dentry, and `/proc` then shows the new file
as deleted. So the mount still refuses CREATE where it can trace its caller.

**Cost.** One mount's creates in one directory are serial. [Deferring](directory-lock.md) had raised them from about 2,200 to 7,300 a second on four mounts.

**Tests.** The script, and `CreationEventsTest`, which now requires that a reported file exists. It replaces the five tests of retractions and
`FailedCreationRemovesNoFileOfACoveringMount`. `CreationTest` lost the parameter that selected the deferred commit.
