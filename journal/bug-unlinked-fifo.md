# An unlinked FIFO went stale

Found by a model that tested the mount independently: `mount/unlinked-fifo-goes-stale`. `fstat` gave `ESTALE` 36 s after the `unlink`.

**Cause.** The kernel sends no OPEN for a FIFO, so the servers freed its inode.

**Fix.** The mount keeps the last attributes of every node but a regular file until its FORGET. An `O_PATH` descriptor of a freed regular file still gives `ESTALE`.

**Cost.** Memory for those attributes. **Tests.** The script, and `NodeTable.FifoKeepsItsAttributesUntilItIsForgotten`.
