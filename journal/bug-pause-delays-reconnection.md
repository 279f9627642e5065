# A server's earlier pause delays the end of a partition

**Found by** a model that tested the core independently, as a regression of [the fix of overloads](bug-overload-sustains-itself.md).
A mount resumed 13 s after a partition had ended. Two outages that were 9 s apart thus counted as one, and its open unlinked file was freed.

**Cause.** The late answer of a paused server raised that link's silence timeout. Only a quick call lowered it, and a link to a follower has none.
A later partition did not close the connection, so probes waited in it for TCP's retransmission.

**Fix.** Only silence during which the peer's host has not acknowledged raises the timeout, since a host that acknowledges gets 16 s anyway.
A raised timeout ends after 10 s without a call that accepts a late reply.

**Rejected, by reasoning.** A cap while the host acknowledges nothing would close the connections behind a queue in the network, which looks the same, and repeat their requests.

**Limit.** A partition that starts during such a queue, or within 10 s of another partition, can still end as late as TCP's next retransmission, within the timeout of at most 22 s.

**Test.** `stress/earlier-pause-delays-reconnection`.
