# A change times out before a long `request_timeout`

**Found by** a model that tested the core independently, in one run. A mount with `request_timeout = "1h"` received no reply for 25 minutes. Its five appenders then got
`ETIMEDOUT`. No append was repeated or lost.

**Cause,** confirmed by reading. A leader removes retry records after `kRetryRetention`, 20 minutes, and answers `kRetryExpired` to a request that has no record and
an older start time. `Router::call` renews that start time only in the first 10 minutes of a call. Later, the missing record no longer proves that no attempt took effect,
so the call fails with a timeout. The start time is the last clock that the client has seen, so it can be older than the call.
Requests without a retry id, such as `stat` and listings, are not affected.

**Open.** Repeating the request could apply it twice. A maximum for `request_timeout` would reject the `"520w"` that keeps a [gateway's](../docs/gateways.md) listings complete.
A fix needs retry records that last as long as their client can repeat the request, which was not tried.

**Test.** None: on real processes the case takes over 20 minutes.
