# The restore of a large sparse file never ended

Found by a model that tested release 0.4.0 independently: `snapshot-copy-of-sparse-file-never-ends`. A file of 1 PiB with 300 blocks needed 150 million requests, and the command ignored `SIGTERM` meanwhile.

**Cause.** Block maps have no versions, so the reader asked for every chunk in the inode's reserved ranges. Beyond 256 ranges, the nearest are joined with their gaps.
`SEEK_DATA` on a snapshot's mount reported the same gaps as data.

**Fix.** If those ranges exceed the stored bytes by more than 4,096 chunks, `list_data_chunks` asks all slots which chunks the file had in the epoch.
A page covers up to 512 slots, so a search takes about 128 requests, whatever the file's size. The copy and the mount both use it, and the copy tests for a signal after each 8 chunks.

**Rejected.** Versions of block maps would cost every write, and existing snapshots have none.

**Cost.** A new kind of `ReadSnapshot`, and 131,072 seeks in the servers' indexes for each such file.

**Tests.** The script, and `snapshot-seeks-data-of-sparse-file` for the mount, two sets, and a file that has changed since.
