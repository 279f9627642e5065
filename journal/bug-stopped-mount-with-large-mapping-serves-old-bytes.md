# A stopped mount served old pages of a large file (K22)

Covers `stopped-mount-with-large-mapping-serves-old-bytes`. A model that tested release 0.4.0 independently found it.

**How it showed.** 16 processes mapped 3 GiB on a stopped mount. Their loads gave old bytes for 1.9 to 4.7 s after another mount's write had returned.

**Cause.** The watchdog starts to remove the pages when the watch expires, and its time grows with the pages and with the processes that map them. The server waited for a fixed time.

**Fix.** At the server, a logged watch with a page permit lasts longer by `get_page_removal_time`: 4 ms for each MiB of the file beyond 64 MiB, and at most 30 s. That is more than twice the slowest rate above.
The holder's own term is unchanged. A proxy's lease does not replace such a watch, because a proxy does not wait longer.

**Cost.** A dead mount that had pages of a large file delays its changes by that time. Each mount that has such pages needs a watch at the file's owner.

A model that tested the fix independently measured that wait after `shoal clients evict` too (29 s for 8 GiB), and after a mount's exit under a live mapping. The command had printed that the leases were free.
The wait is needed, because an evicted mount may be stopped, so the message now names it.

## Rejected

| Option | Why not |
|---|---|
| Limit the cached pages to what the watchdog removes in time | About 256 MiB, so a mapped index would be read again and again |
| Start the removal earlier | A healthy mount would lose its pages between two renewals |
| Let the mount report its cached bytes | It needs a request before each growth, and the number of mapping processes stays unknown |

## Still open

The bound is an estimate. Only a confirmation by the watchdog would be exact, and it has no connection to the servers. Old pages remain possible:

- if the removal takes longer than that, as for tens of GiB or hundreds of processes;
- with about 100,000 open files, each of which is small;
- if the leader changes while the mount is silent, because the log has no permits.

An attempt to show the second case with 100,000 mapped files took 343 s to create and map them on an overloaded host, and had no result after 500 s. No fix was built for the first two cases:
the watchdog's work has no bound, so only a limit on a mount's open files and pages, or a longer delay by a dead client, would end them.
