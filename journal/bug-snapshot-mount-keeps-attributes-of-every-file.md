# The mount of a snapshot kept the extended attributes of every file

Found by a model that tested release 0.4.0 independently: `snapshot-mount-keeps-attributes-of-every-file`. `ls -l` of 2,000 files with 125 KiB of attributes each made the mount grow by 250 MiB.

**Cause.** A node held the whole reply to its lookup until the kernel forgot it. The kernel does that only under pressure on its own, much smaller, entries.

**Fix.** A node only records whether it has attributes. Those of the last 64 to 128 inodes stay in a cache, which a lookup fills, and others are read again.
ACLs, of at most 4 KiB each, stay in the node, since permission checks need them.

**Cost.** One more request for the attributes of a file that was looked up long before.
