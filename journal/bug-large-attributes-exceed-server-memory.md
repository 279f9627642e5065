# Removals of files with large attributes exceeded a server's memory

Found by a model that tested release 0.4.0 independently: `large-attributes-exceed-server-memory`. With `memory = "32MiB"`, one `shoal rm -r` of 2,000 files with 125 KiB of attributes each raised all three servers from 31 to 310 MiB.

**Cause.** The attributes are part of the inode's record, so a command of a few bytes writes 125 KiB, and as much again for a snapshot. A backlog of the index delayed only the log's next write.
The entries that were already committed, here those of 1,024 concurrent removals, were all applied to the write buffer.

**Fix.** The applier waits while the index has a backlog. That cannot deadlock: the index needs only the sync of entries that are already applied, and the log waits for the same condition.

**Rejected.** Separate records for large attributes would change the disk format, and bound only this one kind of write.

**Cost.** During a backlog, the replies to committed entries wait for the index, as those to new ones did already.

The peaks after the removal are now 78 to 81 MiB on the followers, and 116 to 128 MiB on the leader.

**Open** (the variant `copy`). `shoal cp` of the same files still raises the servers from 67 to between 142 and 223 MiB; it was 215 to 270. From reading: attribute values travel inside requests and replies,
and admission counts only payloads, so those of 1,024 concurrent files are all in memory. Sending them as payloads would end that, and was not built. A bound in `shoal cp` would not cover many clients.
