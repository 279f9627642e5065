# `open` guessed from the caller's mappings whether it would use `io_uring`

A model that tested the mount independently found both effects, on Linux 7.3.

| Script | Effect | Now |
|---|---|---|
| `open-scans-all-mappings` | A read-only `open` took 65 ms with 30,000 mappings | Fixed |
| `inherited-descriptor-loses-position` | Through an inherited descriptor, reads at the file position gave `a` and `EIO` for `abc`. With a registered file they gave `aaaaaaaa` | Both give `a` and `EIO`, so the script still fails |

**Cause.** [Atomic reads](bug-torn-cached-read.md) need direct I/O, with which that kernel [does not advance the position](bug-io-uring-file-position.md).
So a process that had mapped a ring or `liburing` got a cached handle of a quiet file. But the opener does not determine who reads, or how.

**Fix.** The scan is deleted, and the guard against a repeated range covers registered files. A caller that the mount may trace gets atomic reads, and an error
where the guard sees `io_uring` repeat a range. Keeping the scan was rejected: it gave torn reads without an error to every program that links `liburing`.

**Cost.** Reads with offset -1 now fail on quiet files too, where they worked in 7691dfe. No mode serves both: the kernel fixes a handle's mode at `open`.

**Tests.** Both scripts are in `tests/faults/mount`. The second accepts `EIO` there, and `mount/io-uring-reads-quiet-file` is the expected failure that requires success.
