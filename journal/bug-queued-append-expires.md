# Concurrent appends expired on a slow link

Found by a model that tested the mount independently, as a regression of the fix in bug-long-append-times-out.md.
32 appends of 3 MiB to separate files at 16 Mbit/s took 151 s and sent 287 MiB.

**Cause.** A client stopped renewing once a batch had taken 1 s, so that a stalled append would lose its turn. The expiry after 10 s used the same timestamp,
and so cancelled each append whose chunk was queued behind other transfers.

**Fix.** During a stalled batch the client sends `RenewAppend` with `data_epoch=0` as a keepalive, which delays the expiry but keeps no turn. Like a renewal, it does not
share a connection with the chunks. The same appends take 53 s and send 100 MiB.

**Test.** `mount/concurrent-appends-expire-on-slow-link` sent 125 MiB for 64 MiB before the fix, and 67 MiB after it.

**Rejected on paper.** Expiring only after the client's connection has closed: a congested link can close it too.

**Cost.** Two small requests per second for each stalled append, and a new meaning of that value in wire version 4.

**Limits.** Another writer of the same file still cancels a stalled append. A keepalive names no epoch, so until its sender's batch ends it also delays the expiry of a later append to the file.
