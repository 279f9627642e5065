# Verdicts on credentials

Row: "A client has reached no server that knows of a server credential's revocation". It has two effects.

| Effect | Test | Verdict |
|---|---|---|
| The revoked server makes the client refuse the others | `LeakedServerTest.RevokedServerNeedsAnAdministratorsSignatureToRevokeOthers` | Fixed by [signatures](signed-revocations.md) for an authority of this release. Open for an earlier authority, until its rotation |
| The client accepts the revoked server | `client-accepts-revoked-server.alone` | No fix is possible. A second model [tried to refute this](verdicts.md#second-readings) |

Two histories: in A, the client's `servers` lists only S, and S is valid. In B, the administrator has revoked S on servers that the
client does not know, and S sends what it sent in A. The client has the same files, clock and received bytes in both, and must
accept S in A. A second source does not help, because the holder of the credential can run any number of servers.

Only a change of the client's file distinguishes the histories. That is a rotation, which `revoke` now advises.
Short-lived server certificates or lists would bound the interval but not remove it. They would also need a signing key online,
and would let a wrong clock stop the cluster.

## Attempts to refute the verdict

| Attempt of a second model | Result |
|---|---|
| Also ask the servers of the layout or the store | S supplies their addresses. In the test, all three have the revoked credential |
| Require a reachable store | The test would pass, because it stops that store. But the holder can run one, and mounts must start without it |
| Name the volume in the client's file | The test would pass, because S serves another volume. But a former member knows the id |
| Keep the list on the client's disk | It helps a host that has connected since the revocation, but not the new client of the two histories |
