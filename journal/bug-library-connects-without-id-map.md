# The library connected in a user namespace without an id map

Found by a model that tested the library independently: `library-connects-without-id-map`, which is the test.

**Symptom.** Under `unshare -U`, a client acted as user 65534 instead of getting `-EPERM`.

**Cause.** An empty `uid_map` was taken for that of a kernel without user namespaces.

**Fix.** Only a missing file counts as a complete map. The mount's `is_mapped_uid` has the same guess, but a FUSE mount needs an owner with a mapped id.
