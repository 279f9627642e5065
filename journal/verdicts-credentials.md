# Verdicts on credentials

Row: "A client has reached no server that knows of a server credential's revocation". It has two effects.

| Effect | Test | Verdict |
|---|---|---|
| The revoked server makes the client refuse the others | `LeakedServerTest.RevokedServerNeedsAnAdministratorsSignatureToRevokeOthers`, `RevokedServerOfAnEarlierReleasesAuthorityCannotRevokeOthers` | Fixed by [signatures](signed-revocations.md), under every authority. No fix if 0.3.0 stored its revocation: two servers then send unsigned entries against each other, and either may be the revoked one. Open if only a pruned authority has signed it |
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

## A rotation without `revoke-authority`

| Case | Test | Verdict |
|---|---|---|
| The files were renewed, and one server has the entry | `rotation-drops-revocations` | Fixed by the [authority history](signed-revocations.md#previous-authorities) |
| A stopped cluster's files were all issued anew, also one with the revoked name | Its variant `reissued` covers two holders | Open with one holder: `reissued-revoked-name-is-accepted` |

## Review of the changed tests

A model that had not written commit 790ccce8 read its changes of tests.

| Test | Result |
|---|---|
| `RevokedServerNeedsAnAdministratorsSignatureToRevokeOthers` | It keeps all four forgeries, and also requires that the forger is refused. But it is weaker than the test that it replaced: a server that is not revoked may now make its clients refuse the others, as on 69df01d7 |
| `ClientRefusesAServerThatAnotherReportsAsRevoked` | Stricter: the server's own reinstatement is now signed |
| `UnsignedEntrySpreadsFromTwoServersButNotFromOne` | Only renamed. Its two holders are also a majority of the store, so only `rotation-drops-revocations.reissued` tests the rule of two holders |
