# A page lease let a running program be changed

Covers `cached-read-lets-running-program-be-truncated` and its variant `fadvise`. A model that tested release 0.4.0 independently found it.

**How it showed.** A tool opened a program with `O_RDWR`, copied it aside with `sendfile`, and truncated it. The call succeeded, and a job on another host died of `SIGBUS`.

**Cause.** Every fill beside an `O_RDWR` descriptor takes a writable page lease. A mount refused no change that came under a page lease, because it could be a writeback, whose refusal would lose stores.

**Fix.** A change says whether its sender has a writeback of the file in progress, and only then is its recall exempt from the refusal.

That alone misses a program that starts after the lease. Its mount then needs only a permit for leased pages, which a change under a lease does not recall.
So `execve` now acquires the permit for all pages at its `open`, not at its first fault.

**Tests.** The script, and `running-program-keeps-its-content.connected` for the second order. A store to a mapping is still not refused, and [kills the program](bug-cut-off-program-runs-new-bytes.md).
