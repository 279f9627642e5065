# A pause before a reply made a completed change fail

K105, a documented limit that a model listed when it compared the documents. If the mount paused just before a reply until the file's watch expired, a truncation,
attribute change or `link` failed with `ETIMEDOUT`, long before `request_timeout`.

**Cause.** The late reply would have restored an old size. Repeating the change could remove another client's write, so the mount sent an error.

**Fix.** The request is handled again without its change, and gets the current attributes. A truncation is answered as one to the current size.
A request is repeated as often as its reply is late, where a GETATTR used to fail the second time.

**Cost.** One copy of each such request.

**Tests.** `WatchExpiryTest.ALate*`. The test of the truncation used to require the error. It now requires success, and still that the other client's write is kept.
