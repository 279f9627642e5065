# A failover delayed `LOCK_NB` by up to 3 s

**Found by** a model that tested release 0.4.0 independently. After a leader's stop, `flock` with `LOCK_NB` took 1.2 to 2.9 s, although the holder had reached the new leader.

**Cause.** A leader polls the holder before it reports a conflict. `LockHolderPoller` kept its own table of connections, which only a renewal of the lock filled.

**Fix.** That table is gone. Polls use `HolderConnections`, which every request fills, and which a mount with a watched file also fills on the followers.
`F_GETLK`, `F_SETLK` and the new owner of a slot take the same path.

**Limit.** A holder that has announced itself to no follower is still polled only after its next request, within 3 s.

**Test.** `failover-blocks-nonblocking-lock`.
