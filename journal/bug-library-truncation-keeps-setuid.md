# `shoal_ftruncate` kept setuid and setgid

Found by models that tested permissions and the library independently: `library-ftruncate-keeps-setuid`, and the first case of `library-edge-cases`.

**Cause.** The call used the mode from the time of the open.

**Fix.** `shoal_ftruncate` and `shoal_fallocate` read the current mode. A truncation clears the bits in its own commit.

**Cost.** Up to one more request for each call.

**Open.** After a `chmod` by another client, a write through an open handle keeps a setgid bit without group execution, which grants no privilege.
`fallocate(FALLOC_FL_KEEP_SIZE)` on a mount then keeps both bits; it changes no content.

**Tests.** The two fault tests.
