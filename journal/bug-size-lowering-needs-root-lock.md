# A slow call in the root kept the mount from lowering a size

Found by a model that ran ordinary programs on the mount. While one `unlink` in the root waited, the position after a locked append ignored an
earlier truncation. Later, cached reads of that file failed with `EBUSY` for as long as a job computed.

**Cause.** An own thread reaches a file by a private name in the root, whose lookup needs the root's lock. The lowering gave up after 1 s, and was not repeated.

**Fix.** After 100 ms, `NodeOpener` also searches `/proc` for a descriptor of the file, which needs no directory's lock. The lowering, the
acquisitions of the inode's lock and the writeback probe all use it. A lowering whose lookup times out is repeated when its thread returns.
The descriptor also serves if only a subdirectory is mounted, where another model saw an append land at the size before a truncation.

A private directory with a cached dentry was rejected on paper. The kernel reclaims it, and a descriptor that pins it would keep an unmounted file system alive.

**Cost.** A search of `/proc` for each such call while the root's lock is held.

**Tests.** `subdirectory-mount-appends-at-old-size`, `programs/slow-root-call-gives-wrong-append-offset` and `programs/slow-root-call-breaks-cached-reads` in `tests/faults`.

| Remaining case | Verdict |
|---|---|
| The root's lock is held, and `/proc` shows no descriptor, as for callers outside the mount's PID namespace | Open. The position after an append is wrong until the lock is free |
| K69: before Linux 6.16, stores can be lost if the writeback probe fails | See [bug-held-writeback-loses-stores.md](bug-held-writeback-loses-stores.md) |
| K82, first case: a late SETATTR reply when neither a path nor a descriptor leads to the file | Open, and no fix was tried. Test: `caches/stalled-chmod-restores-old-size` |
| A thread that truncates and then only computes blocks cached reads | Open, in that same case only |
