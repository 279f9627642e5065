# A rename published a file that had lost writes, or waited for other files

Covers K2, `directory-rename-publishes-lost-write`, `repeated-rename-publishes-lost-write`, `hidden-rename-publishes-lost-write`, `outage-blocks-unrelated-directory-rename` and `library-stat-waits-for-unrelated-file`.
Models that tested the mount and the library independently found them.

## How it showed

- After a loss, a mount's first rename gave `ETIMEDOUT`, which asks for a repetition, and the repetition replaced a complete file. The library's first rename did.
- So did the first rename of a caller outside the mount's PID namespace.
- While one set was down, one buffered write for it blocked the rename of an unrelated directory, and every `shoal_stat`, `shoal_rename` and `shoal_link`.

## Cause

The mount and the library each had their own rule. The mount's needed the source's node from the caller's last LOOKUP, and returned each error once.
Without a node, and always in the library, the call drained the queues of all files and checked no error.

## Fix

`Client::rename` and `Client::link` drain the one inode, and fail with `EIO` while it has a loss that no `fsync` has reported and no truncation to 0 bytes has made irrelevant.
`WritebackErrors` moved from the mount to the session for that, so the rule also covers lost stores to mappings. `shoal_fsync` of a new handle reports such a loss once, as a mount does.
`shoal_stat` resolves the path, and reads the attributes again after draining that inode if the session had any buffered write at the start.

`write-behind.md` had rejected a lasting error, because it would block log rotation and the job's next attempt. The next attempt truncates the file, and a rotation that fails says why.
Resolving the source in the mount alone was tried first. It left the library and the repetition open.

The loss is not recorded in the inode, because the set that would store it may be the one that is down. So another client can still rename the file or its directory.

At first the client itself could rename the directory too, as in `program > new/output && mv new published`. A file does not know its parents, so a session with an unreported loss now
lists the tree below a renamed directory, and fails if it finds such a file. Remembering the directory of each open was rejected: it misses hard links and other clients' moves.

## Cost

While a session has buffered writes or an unreported loss, each rename looks its source up first.
With an unreported loss, the rename of a directory also lists its tree: 0.26 s for 2,000 subdirectories on tmpfs. It then needs every set of that tree.
Removing the file does not end that cost, because the session cannot tell that no link remains without asking the file's set.

## Tests

The five scripts, and `WritebackErrorsTest.PublicationFailsUntilAReportOrATruncation`. `rename-publishes-lost-buffered-write` required the second rename to succeed, which was the bug.
It now requires `EIO` from a rename and a link, and their success after an `fsync`.
