# `credentials revoke` succeeded while a set still accepted the credential

- **Found by:** A failing run of a cluster test (K40).
- **How it showed:** A set was down during the command, and returned while the store was down. It served the revoked client, although the command had exited with 0.
- **Cause:** The command succeeded once the entry could no longer be lost. That does not mean that it is enforced.
- **Fix:** `revoke` and `revoke-authority` still send the entry to every server, but exit with 1 unless all have synced it, also with `--allow-unreachable`.
- **Rejected on paper:** A set that refuses clients until it has reached the store would end the promise that file I/O needs no store.
- **Cost:** While a server is down or itself revoked, and has not been removed, each revocation takes effect on the others and exits with 1.
- **Tests:** `incomplete-revocation-succeeds`. `CredentialsTest.ServerThatWasDownRefusesFromItsFirstAnswerWhileTheStoreIsDown` expected exit code 0
  with 2 of 6 servers. It now expects 1, with the same output and refusals.
