# A bind-mounted file was freed after its last name

Found by a model that tested real programs independently: `programs/bind-mounted-file-goes-stale`. The bind mount gave `ESTALE` 55 s after `sed -i`.

**Cause.** Only a handle keeps an unlinked file, and a bind mount sends no OPEN.

**Fix.** The periodic scan of `/proc` also lists bind mounts, and `BindMountHandles` holds a handle for each file among them. The scan's 15 s and a
renewal's 4 s fit in the grace period of 34 s.

**Rejected on paper.** A handle until FORGET would keep every file that the kernel caches from being freed.

**Cost.** A lookup of a file in the root now also causes that scan. Space is freed up to 15 s later after the unmount.

**Limit.** A bind mount that `/proc` does not show to the mount, and an `O_PATH` descriptor, still give `ESTALE`.

**Test.** The script, in `tests/faults`.
