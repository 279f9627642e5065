# A program that exited with a connected client crashed

Found by a model that tested durability independently: `library-crashes-at-exit`. 109 of 800 processes died of SIGSEGV.

**Cause.** OpenSSL's exit handler freed its locks during a handshake on a library thread.

**Fix.** The library initializes OpenSSL with `OPENSSL_INIT_NO_ATEXIT` when it is loaded.

**Tests.** The fault test.

## After `dlopen` (K119)

A process that has used OpenSSL before it loads the library already has the handler, as Python does after `import ssl`. This was known from reading. A program that exits beside a reading thread then died of SIGSEGV in 13 of 40 runs.

**Fix.** The library registers a handler with `OPENSSL_atexit`, which runs only as the first step of that cleanup. On each client's loop it destroys the transport, which joins the client's other threads, and then fails the client.
Running and later calls give `-EIO`.

**Rejected on paper.** A handler of `atexit` would also run without that cleanup, and fail the `shoal_close` of an application's later exit handler, which works today.

**Limits.** A client that has failed earlier keeps its other threads. An application's thread that is loading a credential in `shoal_connect` is not stopped either.

**Test.** `durability/loaded-library-crashes-at-exit`.
