# A read-only mount point made mappings in a writable bind mount raise `SIGBUS`

A model that tested the mount independently found `read-only-root-with-writable-bind`. SQLite died in WAL mode.

**Cause.** The mount opened the `syncfs` barrier's sentinel through its root, where that gave `EROFS`. Without the barrier it fills no writable page (K96).

**Fix.** The search for the sentinels' directory skips read-only mount points. Cost: a search of `/proc` for an arming that has no predecessor's directory.

**K96 otherwise stays open.** Without a reachable, writable directory, or without descriptors, threads or processes, page faults fail instead of losing stores silently.
That includes a read-only root whose only writable bind mount is of a file: `mount/writable-file-bind-gives-sigbus` is the expected failure.

**Test.** The script, in `tests/faults`.
