# A paused server's credential could be revoked

- **Found by:** A model that tested the operator's tools independently.
- **How it showed:** `credentials revoke` succeeded, and the server was excluded when it resumed.
- **Cause:** Each server checked only its own credential.
- **Fix:** If a server does not answer and the name has a connection with the server role, the command needs `--allow-unreachable`.
- **Cost and limits:** Revoking a stolen server credential needs that option while any server is down.
- **Tests:** `revoke-accepts-credential-of-unresponsive-server`.
