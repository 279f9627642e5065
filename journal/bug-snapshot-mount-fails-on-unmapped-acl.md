# `snapshot-mount-fails-on-unmapped-acl` (open)

Found by a model that tested release 0.4.0 independently. On a snapshot's mount in a user namespace, a readable file gives EINVAL if its ACL names an id that is not
mapped.

**Promise:** docs/snapshots.md: "The permissions are those that the files had then". docs/posix.md: "An id that the mount's user namespace does not map grants nothing". A
live mount in the same namespace reads the file.

**Trigger:** a file of mode 0644 has an ACL entry for another user. A mount with snapshot=NAME runs in a namespace that maps one id, as in a rootless container. Every
open of that file fails. With --control, the mount shows the live volume.

**Cause, from reading:** SnapshotFileSystem::read_extended_attribute in src/mount/snapshot/snapshot_file_system.cc gives the kernel the stored ACL, which it cannot parse.
The live mount replaces it (src/mount/operations/extended_attribute_operations.cc).

**Proposed fix:** share that code between both file systems.

**Same mistake:** on a snapshot's mount, access and chdir succeed for a member of an unmapped group that the mode excludes, while the live mount refuses them (seen).

**Repeated:** 3 of 3, control 0 of 2.

**State.** No fix has been tried. The script is the test, and is expected to fail.
