# After one `shoal_connect` without memory, the process could not connect again

- **Found by:** A model that tested the library independently.
- **How it showed:** Under a low `RLIMIT_AS` the call gave `-EINVAL` or `-EACCES`. Later calls failed although the limit was lifted.
- **Cause:** OpenSSL reports a failed allocation as an invalid key or certificate. The lasting failure suggests that it keeps partly built algorithm tables; that was not traced.
- **Fix:** `shoal_connect` returns `-ENOMEM` unless it can map 4 MiB before it loads the credential. A verification that fails with `errno` at `ENOMEM` is no refusal, and is retried.
- **Failed attempt:** After the whole handshake step, `errno` no longer showed the failure, and one limit still gave `-EACCES`.
- **Rejected on paper:** OpenSSL's allocation functions belong to the application. Building its tables when the library is loaded would precede the application's configuration of OpenSSL.
- **Limits:** Another thread can take the memory between the check and the first load of a credential.
- **Tests:** `connect-without-memory-breaks-tls`.
