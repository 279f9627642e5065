# `snapshot-mount-keeps-attributes-of-every-file` (open)

Found by a model that tested release 0.4.0 independently. A snapshot mount keeps the extended attributes of every file that the kernel has looked up, without a limit. `ls
-l` of 2,000 files with 125 KiB of attributes each makes it grow by 250 MiB, and a live mount by nothing. 100,000 such files would take 12 GiB. The nightly backup of
docs/backup.md walks a whole project through such a mount.

**Promises:** R10 (docs/posix.md: listings use bounded memory) and M8 (docs/limits.md: 128 KiB of attributes for an inode).

**Trigger:** plain use. The kernel sends FORGET only under pressure on its own caches, whose entries are 100 times smaller, and a memory limit on the mount's service
causes none, since the dentries are charged to the caller.

**Cause, from reading:** SnapshotFileSystem::look_up_name (src/mount/snapshot/snapshot_file_system.cc) stores the whole SnapshotInode in nodes_ until FORGET, and
read_inode (src/server/operations/read_snapshot.cc) sends all attributes with each lookup.

**Proposed fix:** keep only the stat fields in a Node, and fetch the rest into a cache of bounded size when it is needed.

With --control, the live tree is listed. Repeated 3 of 3, control 0 of 2.

**State.** No fix has been tried. The script is the test, and is expected to fail.
