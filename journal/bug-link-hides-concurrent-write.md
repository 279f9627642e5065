# A `link` hid another mount's concurrent write

Found by a model that tested the caches independently. A mapping kept old bytes 10 s after another mount's `pwrite` and `fsync`.

**Cause.** `Client::link` gave the attributes from its first step the version of its commit. A write between the two had an earlier version, so its notification counted as old.

**Fix.** `link` reads the attributes after its commit. If that fails, it returns the earlier ones with their own version.

**Cost.** One more request for each `link`.

**Test.** `caches/link-hides-concurrent-write` in `tests/faults`.
