# `shoal_disconnect` wrote a warning to the application's standard output

Found by a model that tested the library independently: `library-disconnect-writes-to-stdout`, which is the test. It is a regression of [the wait for access times](bug-lost-access-times.md), and was not released.

**Cause.** After an outage, `Client::disconnect` reported unsaved access times to spdlog's default logger. Only the command replaces that logger, which writes to descriptor 1.

**Fix.** It uses the logger of its event loop, which has no sink in the library.

**Same mistake.** By their undefined symbols, the other object files that use the default logger are those of the command, the index, the metrics endpoint and `AsioEventLoop`.
The library calls none of the first three, and gives each of its loops a logger.

`shoal_disconnect` still returns 0 in that case, since an error would tell the caller that its handle is still valid.
