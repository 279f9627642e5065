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

**Limits.** A client that has failed earlier keeps its other threads. OpenSSL does not support the end of a thread that has used it during its cleanup, and `shoal_connect` uses it on the caller's thread.

**Test.** `durability/loaded-library-crashes-at-exit`.

## During `shoal_connect`

Found by a model that tested those fixes independently (`connect-during-exit-crashes`): 18 of 60 runs died in `exit`, and a `shoal_connect` after the cleanup gave `-EINVAL`.

**Cause.** The caller's thread loads the credential and frees the client, and the handler stopped only the clients' own threads.

**Fix.** Both steps hold a shared lock, for which the handler waits. Once it has begun, `shoal_connect` gives `-EIO`, and no client is freed. So such an `exit` waits for a credential that is being parsed, but not for a server.

**Rejected on paper.** Loading the credential on the client's loop would move OpenSSL's first allocations to a new thread, for which the check of free memory was not sized.

**Test.** `durability/connect-during-exit-crashes`.

**A regression.** The first version allocated the set of clients at its first use. If that failed, the client's deleter tried again and ended the process.
`MemoryLimitTest.CallsReturnEnomemWhereverMemoryRunsOut` showed it in the first full run of the tests. The set now has static storage.

## A client that failed as the cleanup began

Found by a repetition of the tests under load: 3 of 1,200 runs of the program of `loaded-library-crashes-at-exit` still died, of a null pointer on a `tls-handshake` thread.

**Cause.** `OPENSSL_cleanup` marks OpenSSL as stopped before it calls the library's handler, and `SSL_SESSION_new` fails from then on. A handshake that was about to offer a ticket took that for a lack of memory, and a check failed the client.
The handler cannot join the threads of a failed client, so its other handshakes ran during the cleanup.

**Wrong guess.** The transport's destructor does join its threads, including their thread-local destructors.

**Fix.** That failure ends only its handshake.

**Evidence.** 2,700 plain or delayed exits on a lightly loaded machine did not crash, but one reported the failed check. A probe then suspended a thread at a random call of `OPENSSL_init_crypto` until the cleanup began, and delayed other threads.
In 600 exits it gave 4 failures of that check, of no other, and 3 crashes. With the fix, 2,100 such exits and 5,000 plain ones gave neither.

**Test.** `durability/exit-inside-openssl-call` forces the order.

## A signal or a `fork` during `shoal_connect`

Found by a model that read the lock of `shoal_connect`. Both hung in every forced run, and both were regressions of that lock.

**Cause.** The exit handler waited for a shared lock that nothing could release: that of its own thread, if a signal handler called `exit`, or that of a parent's thread, in a child that had connected without `exec`.

**Fix.** A thread blocks signals while it holds the lock. The credential is read before that, so a signal still ends a process that waits for a pipe. A handler of `pthread_atfork` resets the child's locks and set of clients, and replaces the comparison of process ids.

**Limits.** `exit` is not async-signal-safe, and a child can inherit a lock of OpenSSL, so a child must still call `exec` before it connects.

**Test.** `durability/exit-inside-openssl-call`.

## Open

A client that has failed for another reason, such as a lack of memory, keeps its other threads, which can use OpenSSL during the cleanup. They cannot be joined, because the client's state may be inconsistent. No such crash has been observed.
