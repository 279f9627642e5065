# With a few free descriptors, large writes timed out

- **Found by:** A model that tested the library independently.
- **How it showed:** With 4 free descriptors, writes failed with `ETIMEDOUT` beside an open connection to the leader. With none they succeeded.
- **Cause:** A stream thread's event loop took the last descriptors, and its calls never returned to the main transport.
- **Fix:** A stream call whose thread cannot connect has not been sent. It runs on the default connection, if that is open.
- **Cost:** None, unless the connection fails. Each such call then first waits for one attempt to connect.
- **Tests:** `stream-threads-take-last-descriptors`.
