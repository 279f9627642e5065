# A file that another client had rewritten could not be renamed

Found by a model that tested the mount independently (`rewritten-file-cannot-be-renamed`). After a lost buffered write, a job's next attempt rewrote the file on another host.
The first mount kept giving `EIO` for its rename, and for that of every directory above it. `shoal_fsync` of a new descriptor also reported the loss.

**Cause.** Only the session's own truncation ended [the refusal](bug-rename-publishes-lost-writes.md), and the inode had no record of another's.

**Fix.** Since command version 4, a truncation to 0 bytes stores the inode's version as `emptied_at`. A loss records the version that the writes followed. Before a refusal, the client fetches the attributes and compares the two.

**Rejected on paper.** A changed size or time does not prove a rewrite: another client's append leaves the file incomplete.

**Cost.** 10 bytes in the inode of such a file. A refusal takes one more request, so during an outage of the file's set it comes after `request_timeout`.

**Limit.** Lost stores to a mapping have no such version. They still need an `fsync` or a truncation on their own mount.

**Tests.** `mount/rewritten-file-cannot-be-renamed` and `.directory`, `library/library-fsync-reports-loss-after-rewrite.remote`, and `WritebackErrorsTest`.
