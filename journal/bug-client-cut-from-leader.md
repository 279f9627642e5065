# A client that is cut off from one leader times out (open)

**Found** by reading (K85), and shown by a model that tested the release independently. A mount reaches both followers but not the leader. Its writes fail after `request_timeout`, and the status stays `healthy`. With a wrong MTU the small probes pass, so the client does not even search.

**Cause.** Only servers use relays. A leader hands over only if the cut-off clients outnumber the others by 2.

**Considered, and not built.**

- A relay through a follower must also carry the client's role, its credential for evictions and revocations, and the leader's recalls. Without the recalls, the client would renew leases that no writer can take back.
- A handover for one client lets two clients with different failed links move the leadership forever. `one-disconnected-client` forbids it.
- A follower could forward the bytes of a connection to its leader instead. TLS would stay end to end, so roles, credentials and recalls would need no change.
  It needs a tunnel in the transport for each channel, a search for it in the client, and large probes for the wrong MTU. This is the fix to try next.
- A warning from the followers would satisfy the script, and leave the write failing.

**Test.** `namespace/client-cut-from-leader-times-out` and its variant `mtu` are expected to fail.
