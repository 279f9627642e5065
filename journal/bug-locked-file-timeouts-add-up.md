# During an outage, calls on a locked file timed out one after another

Found by a model that tested the clients independently: `locked-file-timeouts-add-up`. The last of 8 writes failed after 8 request timeouts.

**Cause.** A file's lock requests run one at a time, and each began its timeout only in its turn.

**Fix.** A call that needs a renewal waits until its own deadline. A lock, unlock or renewal whose deadline has passed behind a request that timed out
fails without a request of its own. An unlock still gives up its range.

**Limit.** A lock or unlock whose turn comes just before its deadline can take twice `request_timeout`.

**Tests.** The script, and the scenario `lock-timeouts-in-outage`.
