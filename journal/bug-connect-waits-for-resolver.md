# `shoal_connect` waits for a silent name server

**Found by** a model that tested the library independently. With `timeout_ms=1000` and host names in `client.toml`, the call failed only after the resolver's 10 s. `shoal_disconnect` waited as long for the lookup of a server that the client had not needed.

**Cause.** The transport's destructor joins its worker pools, and a worker was inside `getaddrinfo`, which cannot be interrupted.

**Fix.** The lookup runs on a detached thread that owns its result. The worker waits for that thread or for the transport's stop token. The library is linked with `-z nodelete`, so the thread's code stays mapped. Each lookup costs one more thread.

**Tests.** `library/library-connect-exceeds-timeout`, and `HostResolverTest.BlockedLookupDoesNotBlockTheDestructor` for both pools.
