# Removals of files with large attributes exceeded a server's memory

Found by a model that tested release 0.4.0 independently: `large-attributes-exceed-server-memory`. With `memory = "32MiB"`, one `shoal rm -r` of 2,000 files with 125 KiB of attributes each raised all three servers from 31 to 310 MiB.

**Cause.** The attributes are part of the inode's record, so a command of a few bytes writes 125 KiB, and as much again for a snapshot. A backlog of the index delayed only the log's next write.
The entries that were already committed, here those of 1,024 concurrent removals, were all applied to the write buffer.

**Fix.** The applier waits while the index has a backlog. That cannot deadlock: the index needs only the sync of entries that are already applied, and the log waits for the same condition.

**Rejected.** Separate records for large attributes would change the disk format, and bound only this one kind of write.

**Cost.** During a backlog, the replies to committed entries wait for the index, as those to new ones did already.

The peaks after the removal are now 78 to 81 MiB on the followers, and 116 to 128 MiB on the leader.

**The variant `copy`** (partly open). `shoal cp` of the same files had 1,024 values in flight, inside requests and replies, which admission did not count.
A value of over 4 KiB now travels as a payload, and the leader logs it as before. The reply with an inode's attributes is admitted by the record's size.
`large-attributes-bypass-admission` tests both. A large attribute can therefore wait behind bulk transfers.

The highest peak of a run fell from between 233 and 271 MiB (3 runs) to between 123 and 159 MiB (14 runs), from 46 MiB when idle. That is within the script's limit of 174 MiB,
but twice the specified growth, on the followers too, for an unknown reason. So the marker stays. Reads of a snapshot's inodes and a walk's batches are still not admitted.
