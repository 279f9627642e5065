# SIGTERM dropped the stores to mappings

Found by a model that tested durability independently. The mount exited with 0, and the file lacked 64 KiB of stores.

**Cause.** The handler stopped reading requests at once, so the kernel's writeback never arrived.

**Fix.** The mount first syncs the mapped files. It then refuses further page faults in them, and removes their pages, which writes back any later store.
It exits with an error after a timeout, or if no `fsync` has reported a lost store.

**Cost.** If the servers do not answer, the mount goes on reading requests for up to 25 s of its 30 s.

**Tests.** `MappedStoresTest.AreSavedOnSigterm`; `durability/sigterm-drops-mapped-stores` in `tests/faults`.
