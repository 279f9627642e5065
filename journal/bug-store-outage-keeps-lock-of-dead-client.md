# An outage of the store kept dead clients' locks and unlinked files

**Found by** a model that tested release 0.4.0 independently. The store lost its majority just before a move finished. In the moved slots, a dead client's lock
then outlasted 60 s, and an empty project gave `EDQUOT`.

**Cause.** Until the store has recorded a move, clients find the destination only through the source. So the destination counts no silence while the source is down.
It took the source for down 2 s after its last batch, but a running source sends none once the move is transferred.

**Fix.** `MoveSourceProber` asks the recorded owner of such slots for its assignments twice a second. An answer that names this set shows that clients are redirected.

**Rejected, by reasoning.** The finder proposed that the source keep sending empty batches. Each is a log entry, and the source stops once its own layout has the move,
although the destination's may not. A probe's reply carries that layout.

**Cost.** A few reads for each move. Locks and unlinked files still stay while both the source and the store are down.

**Tests.** `store-outage-keeps-lock-of-dead-client` and `store-outage-keeps-unlinked-files`.
