# A slow call in the root made open fail with ESTALE

Found by a model that tested real programs independently: `programs/slow-root-call-gives-estale`. After a remote `chmod`, `cat` failed after 10 s.

**Cause.** Installing a file's new mode needs the root's lock. The wait ended after 5 s, in case the caller itself held that lock.

**Fix.** Only a `link` into the root holds it during a file's permission check, and its previous request is a missed lookup there. Every other caller
waits as long as the lock's holder can take.

**Cost.** The call is delayed by the slow one. **Test.** The script, in `tests/faults`.

K109, the same error for a root without any path, [is open](bug-kernel-forced-waits-and-errors.md).
