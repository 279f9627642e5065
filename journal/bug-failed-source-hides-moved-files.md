# A failed source hid the files that had left it

Found by a model that tested release 0.4.0 independently: `failed-source-hides-moved-files` and its variant `--store` (K124).
A move's destination had taken over, but the move was unrecorded, since one of its members or the store was down. The source then failed, and new clients got `ETIMEDOUT` for files that the destination served.

**Cause.** Until the layout records a move, only its source redirected clients.

**Fix.** While a move's source has no leader, `TakeoverMonitor` asks the destination each second whether it has taken over. If so, every heartbeat reply of the store carries the redirect,
and clients get it with the layouts that they fetch during their search for the source. A recovery voids it, as it does every redirect.

**Rejected.** Recording the move on the destination's word: if that set were then revived from its lagging member, it would adopt the slots without their records,
although the source still has them. A drained source could even be removed with that copy.
Storing the redirect in the configuration would make the planners treat the destination as the owner, and pass the slots on.

**What remains.** While both the store and the source are down, nobody redirects new clients. Until the move is recorded, the status counts the slots as the source's, and their locks and unlinked files do not expire.

**Tests.** The script and its variant.
