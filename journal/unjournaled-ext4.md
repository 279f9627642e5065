# ext4 without a journal destroys synced data

**Problem.** `power-loss-on-real-file-system` shuts three file systems down without a flush. Without a journal, at least 3 of 9 runs
had damaged blobs after `e2fsck`. With one, and on XFS, none had.

**Method.** A script without ShoalFS made the engine's calls on a loop device, shut it down with `FS_IOC_SHUTDOWN` and no flush, ran
`e2fsck -fy` on a copy of the image, and compared the synced ranges. Linux 7.3.

| Guess | Runs with damage, no journal | With a journal |
|---|---|---|
| `fdatasync` misses the conversion of preallocated extents | 0 of 1 | 0 of 1 |
| It misses a new block of the extent tree | 0 of 1 | 0 of 1 |
| Blocks of a removed file are reused before its inode is written | 0 of 4. One had multiply claimed blocks, which `e2fsck` cloned | 0 of 4 |
| Eight holes are punched in a synced file, and then *another* file is synced | **3 of 3: the whole file reads as zeros** | 0 of 3 |

**Cause.** An inode holds four extents. A punch that makes a fifth moves them to a new block, which is only dirty in memory. The sync of a
neighbour writes the inode block that both share, so the inode on the disk points to a block that was never written. `e2fsck` prints
"Inode 12 has an invalid extent node", and clears it. The engine punches holes in old segments while it syncs the newest.

**It is not ours to fix.** A sync after each punch leaves the time between both calls, in which the log or the kernel's writeback can write
the inode block. By the same reasoning any growth of an extent tree has that window, so giving up holes would not suffice. That was not tested.

**Decision.** A server refuses that file system. The exemption is an environment variable and no setting: it must not end up in a
deployment's `server.toml`, and the harnesses also start earlier releases, which refuse unknown keys. Limiting it to loopback addresses
would have broken the test clusters in network namespaces.

**Stacked file systems.** overlayfs reports its own type and device, so the check passed over unjournaled ext4 (`overlayfs-is-refused`).
Its `upperdir` option names a path of another mount namespace in a container, so a server refuses overlayfs. It refuses eCryptfs and FUSE for the same reason, without a test.
