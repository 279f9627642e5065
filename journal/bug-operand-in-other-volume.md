# `shoal rm` removed the tree of another volume

Found by a model that tested the library and the tree commands independently: `rm-in-other-volume`. After a migration and an edit of `client.toml`, a
path on the old mount removed the new volume's tree.

**Cause.** A directory's inode id and access time identified the volume. All roots have the same id, and `shoal cp` copies the time.

**Fix.** A mount reports its volume id in the unlisted attribute `system.shoal.volume_id`. The commands compare it before any lookup.

**Tests.** The fault test of that name, and `MountedPathIsRefusedWithTheConfigOfAnotherVolume`.
