# Intents starved a directory's readers, or were hidden from them

A model that tested the namespace independently found these scripts, which are also the tests.

| Script | Cause | Rule |
|---|---|---|
| `stat-misses-rmdir-in-outage` | One stalled intent let `stat` bypass all others, also committed ones | It bypasses only intents that are stalled themselves |
| `outage-blocks-ancestors`, `stat-starved-by-intents` | The `hold_parent` intent on an ancestor blocked its `stat`, listing and `chmod` | That intent changes nothing, so it blocks only the steps of transactions. Entries before command version 2 are applied as before |
| `stat-starved-by-intents` with `--rmdir` | New shared holders passed an exclusive waiter | A new intent queues behind that waiter, unless the waiter depends on a [stalled recovery](bug-purge-starves-rename.md) |

A model that tested these fixes independently found two regressions:

| Script | Cause | Rule |
|---|---|---|
| `directory-readers-starve-rename` | A rename's second step queued behind a reader that waited for its first | A holder of the lock passes the waiters |
| `stat-waits-for-each-stalled-intent` | A recovery ended at each timeout, so the intents were never all stalled at once | A recovery lasts until its intent is resolved. A waiting `stat` starts those of all intents |

Under the scripts' load the three calls took up to 0.02 s, where they had timed out after 20 s.
The cost: a transaction that already holds locks can yield to such a waiter, and start again. K81 is in bug-directory-times.md.
