# Blocking appends took the watchdog's last threads

Found by a model that tested the clients independently: `caches/append-blockers-take-watchdog-threads`. A cut-off mount with 100 writable files and
room for 64 threads served old pages and an old size of another file.

**Cause.** Each blocked file holds a thread for the whole outage, so the removal of pages never got one.

**Fix.** A thread blocks only after it has started four more, which proves that the limit leaves room for them.

**Cost.** Near the limit, an append during an outage can fail with `EBUSY`. Removals that wait for locked pages can still take those four threads; that is from reading only.
