# `fallocate` kept a setuid bit that another mount had set

Found by a model that fixed the same mistake in the library.

**Cause.** The mount decided by the mode that it had seen last. With `FALLOC_FL_KEEP_SIZE`, no write reached a server, which would have cleared the bit.

**Fix.** `fallocate` first reads the current permissions. That can cost one request.

**Test.** `mount/fallocate-keeps-setuid` in `tests/faults`.
