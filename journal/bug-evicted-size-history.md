# The mount forgot the size of an inode that the kernel still had

Found by a model that tested the caches independently. After `stat` of 9,000 other files, `RWF_APPEND` overwrote another mount's synced record,
and `sendfile` made short copies.

**Cause.** The mount remembered the sizes of only 4,096 to 8,192 closed files. For any other, it assumed that the kernel applies the next reply.
The kernel discards a reply that an invalidation overtakes. A file from `mknod` had no history at all.

**Fix.** The history starts with the node's first reply, and lasts until its FORGET. That also ends the second case of K82, a late reply beside many other files.

**Cost.** About 150 bytes for each regular file whose inode the kernel caches.

**Tests.** `caches/append-overwrites-after-history-eviction` and `caches/short-copy-after-history-eviction` in `tests/faults`.
