# A direct read into a shared mapping can lose its bytes

K66, found by a model that read the kernel's source. The read succeeds, but the mapping keeps its old bytes. It is open, with no new attempt.

**Cause.** The kernel pins the buffer's page, and an invalidation ignores pins. A read from another file system sends this mount no request.
[kernel-limits.md](kernel-limits.md#direct-reads-into-a-mapping) has the attempts.

**Test.** `mount/direct-read-into-mapping-is-lost` in `tests/faults` is an expected failure.
