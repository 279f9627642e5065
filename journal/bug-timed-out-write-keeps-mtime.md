# A write that timed out changed a file but not its modification time

Found by a model that tested the core independently: `timed-out-write-keeps-mtime`. An overwrite beyond the first MiB reached its chunk, and the reply was lost
until the timeout. Other clients then read the new bytes with the old size and time, so `rsync` or `make` would take the file for unchanged.

**Cause.** The step that opens such a write set only the change time. The modification time came with the closing step, which a timed-out or killed writer never sends.

**Fix.** The opening step sets the modification time too, so it precedes every change of a chunk. Entries of released formats apply as before.
Setting it when the write expires was rejected: that would overwrite a later `utimensat`.

**Cost.** A write that times out without changing a byte can change the time.

**Test.** `durability/timed-out-write-keeps-mtime` failed before the fix.
