# A client's renewals wait behind its own traffic

**Found by** a model that tested the core independently. No outage was involved.

| Test | How it showed |
|---|---|
| `stress/queued-reads-free-open-file`: 300 reads of 60 KB at 3 Mbit/s | The mount's open unlinked file was freed, and its lock expired |
| `stress/slow-link-expires-leases`: 200 publishes of 60 KB at 4 Mbit/s | The library lost its buffered writes and its lock |

**Cause.** Renewals shared the default connection with all content under 64 KiB, in both directions. A client has one renewal of a thing in flight,
and [the fix of overloads](bug-overload-sustains-itself.md) lets that call wait for a minute. So the leader saw no renewal for as long as the backlog lasted.

**Fix.** A renewal never waits behind its client's backlog. `BacklogDetector` times it out after 0.5 to 1 s if 64 KiB are in transit on that connection,
and renewals use the heartbeat channel until the backlog has passed. That covers handles, locks, watches with their write leases, page leases, appends and listing pins.
It also covers probes, because renewals wait for a search. `OverloadDetector` counts sessions instead of connections, so one slow client is still no overload.

**Rejected, by reasoning.**

- A permanent connection for renewals doubles a server's connections. One that opens on silence alone adds a handshake from every client to an overload.
- Renewals on a timer would reach the leader behind queued replies, but not behind queued writes. The client would still get no answer in time.
- A bound on the default connection's small writes and reads misses listings, and the large call that uses an idle default connection.

**Costs and limits.** A client with a saturated link has one more connection to that server. Without a free descriptor, its renewals stay on the default connection.
The simulator does not model the second connection.
