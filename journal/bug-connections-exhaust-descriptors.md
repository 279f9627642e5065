# Clients' connections took the descriptors that storage needs

- **Found by:** A model that tested storage independently.
- **How it showed:** With 1,100 clients and a limit of 1,024 descriptors, each leader exited after a storage failure.
- **Cause:** The listener accepted until `EMFILE`.
- **Fix:** Accepted connections leave 2,048 descriptors free, or three quarters of a small limit. Clients leave a quarter of the rest, at most 2,048, to servers,
  administrators and handshakes. A further client is told the reason after its handshake, and tries again after 1 s.
- **Cost:** A limit of 1,024 allows 192 client connections, and one of 20,000 allows 15,904. An idle client keeps its connections, so the others wait until one leaves.
- **Tests:** `connections-exhaust-descriptors`, `TcpTransportTest.ClientsLeaveConnectionsForServers`.
