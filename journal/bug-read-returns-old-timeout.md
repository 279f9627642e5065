# A read returned the timeout of an earlier read-ahead

Found by a model that tested the core independently: `library/read-returns-old-timeout`. `shoal_pread` gave `ETIMEDOUT` after 1 s of its 15 s.

**Cause.** The read joined a request in progress, and with it that request's deadline.

**Fix.** After such a timeout the read sends its own request.

**Cost.** In a lasting outage, such a read fails after up to twice `request_timeout`.
