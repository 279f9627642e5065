# A server deleted the host marks of stopped servers

Found by a model that ran the cluster tests: `FsckTakesADivergedMemberOutOfServiceUntilItsDataIsMovedAside` hung in 2 of 19 runs.
After a restart, neither group elected a leader. Each had one diverged member.

**Cause.** Each start removed the unlocked marks whose data directory it could not find. Other tests ran at that time with a private `/tmp` and the shared
`/dev/shm`. Members without a mark need every vote. The logs do not record a missing mark, so this is inferred; a unit test shows the deletion.
An unmounted disk has the same effect.

**Fix.** A mark records the device and inode of each ancestor of its data directory. It is removed only if the nearest existing ancestor is one of them.

**Cost.** A mark of an earlier release, or one below a replaced ancestor, keeps its page until the next boot. An earlier release still removes marks by the old rule.

**Test.** `KeepsTheFileOfADataDirectoryWhoseParentIsHidden`.
