# A revived set served slots that it had handed off

**Found by** a model that tested durability independently.

**How it showed.** In `durability/revival-in-restore-serves-moved-slots` and `durability/revival-serves-unrecorded-handoff` a client read replaced content,
and its synced write was purged later.

**Cause.** A reconciling store ordered the revival without a layout. And a survivor that was still copying served the move's slots until a batch reached the destination.

**Fix.** A reconciling store records the finished moves of the servers' latest layout, and sends them to a revived set. A revived set's leader serves no slot before it has
adopted the missed moves. It serves the slots of a move from before the revival only after the destination has described its own.

**Cost.** Those slots are unavailable while the destination has no leader.

**Open.** A survivor that also missed the start of the move, whose end no layout records, learns of it only from the store's next order or the end of the restore.
A destination whose survivor missed a finished move still loses those files. Delaying the source's purge would not be enough, because nothing copies them again, and it would
block the source's next move while any member of the destination is down. Neither fix was tried.

**Tests.** Both scripts.
