# A refusal or a reinstatement reached a client late

- **Found by:** A model that tested access control independently, as two leads.

| | A write under a revoked credential | Resuming after a reinstatement |
|---|---|---|
| How it showed | With the leader down, `ETIMEDOUT` after `request_timeout`, instead of `EACCES` | 11.3 s, against the promised 10 s |
| Cause | A failed connect counted as an attempt that may have run | The delay between refused handshakes alone grew to 10 s, and the search for a leader adds to it |
| Fix | The transport marks the calls of a connection that was never established | That delay is at most 5 s |
| Cost | None | Refused clients cause twice as many handshakes |
| Test | `dead-leader-delays-credential-refusal` | `CredentialChangeTest.RefusalDelayStaysBelowTheTimeToResume` |
