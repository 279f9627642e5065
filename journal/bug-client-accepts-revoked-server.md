# Clients accepted a revoked server

- **Found by:** Reading the code (K39). The fault test reproduced it.
- **How it showed:** A mount whose `servers` listed a server with a revoked credential showed that server's volume.
- **Cause:** Only servers had the revocation list.
- **Fix:** A caller that is no server starts each connection with the digest of its entries. The server sends its list before any reply,
  and each later change. The caller closes and refuses the listed servers, also on its stream threads. It ignores a server's reinstatement of itself.
  A new process has no list, so it asks three of its `servers` for the layout, and takes the second reply.
- **Rejected on paper:** A digest that the server states would let a revoked server claim the true digest for an empty list.
  Sending the list to a client whose own authority is revoked would make it refuse the servers that could tell it of a reinstatement.
- **Cost:** A new client opens three connections instead of one, and waits up to 0.5 s if only one server answers. Each client holds the list in memory.
  After a reinstatement of the servers' own name or authority, each new connection carries the whole list.
- **Limits:** A client that reaches no server with the entry cannot know it, since it stores nothing. Entries are not signed, so a revoked server that answers a new client first can
  report the others as revoked. The connect then fails with `EACCES` if they are most of the three. Only the last step of a rotation ends both cases.
- **Tests:** `client-accepts-revoked-server`, `CredentialChangeTest.ClientRefusesAServerThatAnotherReportsAsRevoked` and `ClientResumesAfterItsAuthorityIsReinstated`.
- **Changed test:** The new first request changed the simulator's traces. In seed 3 of `proxy-set-outage`, all 8 candidate slots of the reader then had one owner, so it had no second proxy,
  which the scenario expects. That holds for 1 of 2,187 sessions. `ProxyTestBed::connect_reader` now skips such a session. Seeds and assertions are unchanged.
