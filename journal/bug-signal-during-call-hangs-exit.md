# `exit` hangs in a signal handler or after `fork` (open)

**Found by** a model that tested recent fixes independently: `signal-during-call-hangs-exit`. It needs a process that [used OpenSSL before it loaded the library with `dlopen`](bug-library-crashes-at-exit.md#after-dlopen-k119), so that OpenSSL's exit handler runs.

| Trigger | Cause | Hangs without forcing | If the library uses OpenSSL first |
|---|---|---|---|
| A signal handler calls `exit` during `shoal_stat` | `stop_clients` posts to the client's loop, and waits for Asio's mutex, which the interrupted call holds | 4 of 234 exits | 0 of 455 |
| A child of `fork` calls `exit` | `OPENSSL_cleanup` waits for a lock of OpenSSL that a library thread held at the `fork` | 5 of 31 programs | 0 of 315 |

**No fix was tried.** It was found during the checks of release 0.5.0. `exit` is not async-signal-safe, and the manual tells a child to call `exec`. `_exit` avoids both hangs.

**Tests.** `library/signal-during-call-hangs-exit` and `.fork` are expected failures. The finder's script repeated random exits for 40 s. The tests force both races by interposing the unlock functions.
