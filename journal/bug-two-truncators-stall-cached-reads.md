# Truncations on two mounts stall page faults

Found by a model that tested the mount independently: `two-truncators-stall-cached-reads`. It needs no fault. Two mounts truncate a file to three sizes at random,
and one of them loads bytes that every size includes. That mount's faults and truncations stall for 22 to 56 s, and faults can fail.

**Cause,** from kernel stacks and reading. The local truncation waits in `fuse_do_setattr` for the page of a READ. That READ waits for the lowering of the other mount's size,
whose reply the kernel discards during a truncation. Each round ends only with `kGetattrTimeout`.

**Open.** No fix was tried. Answering the READ without the lowering is what [gave zeros](bug-local-truncation-gives-zero-pages.md).

**Test.** `mount/two-truncators-stall-cached-reads`, which is expected to fail.
