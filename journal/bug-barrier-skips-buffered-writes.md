# `syncfs` skipped the buffered writes of a barrier mount

Covers K7 and `barrier-syncfs-skips-buffered-writes`. It was a known limit, and a model that tested the mount independently reproduced it.

With `write_behind` on a mount that receives no SYNCFS, a cut-off mount answered `syncfs` with 0, and its crash then lost the write. The barrier was armed only for writable pages.

Such a mount now writes through, and logs that the option has no effect. Arming the barrier before each buffered write was reasoned and not built: it would fix `syncfs`,
but `sync` does not wait for the barrier (`syncfs.md`). Refusing the option would break existing lines of `/etc/fstab`.

Cost: a mount buffers no writes before Linux 6.18, or without the privileges for `fuseblk`.
