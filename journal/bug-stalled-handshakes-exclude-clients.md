# Unfinished handshakes kept clients out

- **Found by:** Reading the code (K42). The fault test reproduced it.
- **How it showed:** With 1,200 connections to each server that had sent one byte, no new mount could connect.
- **Cause:** A handshake held one of 256 slots for up to 30 s, also while it waited for the peer. Silent sockets could take every descriptor.
- **Fix:** A slot covers only the server's work on the first input. At 4,096 unfinished handshakes, or at the descriptor limit, a new connection
  evicts the oldest unfinished one of the host that has the most.
- **Cost:** Up to 4,096 handshakes hold TLS state, instead of 256. In one run, 8,000 stalled ones raised a server's resident memory by 177 MiB.
  One host that has more in progress at one server must repeat some.
- **Limits:** A flood still competes for the handshake threads and the network. The holder of a valid credential can still fill the connections
  for clients, or exceed its admission window, until it is revoked. Neither breaks a promise.
- **Tests:** `stalled-handshakes-exclude-clients`, `TcpTransportTest.NewHandshakeEvictsTheOldestStalledOne`, `SilentSocketsAreEvictedAtTheDescriptorLimit`, and `PendingConnectionsTest`.
