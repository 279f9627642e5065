# A program that exited with a connected client crashed

Found by a model that tested durability independently: `library-crashes-at-exit`. 109 of 800 processes died of SIGSEGV.

**Cause.** OpenSSL's exit handler freed its locks during a handshake on a library thread.

**Fix.** The library initializes OpenSSL with `OPENSSL_INIT_NO_ATEXIT` when it is loaded.

**Open.** A process that has used OpenSSL before it loads the library with `dlopen` already has the handler, and must disconnect before `exit`.

**Tests.** The fault test.
