# Signed revocations

Clients and servers merged every revocation entry that a server sent. The holder of a server credential could therefore
revoke all other servers and the administrator. Entries now carry an administrator's certificate and signature.
The options below were compared by reasoning. Nothing was timed; verification runs only for an entry that changes the list.

## Unsigned entries of earlier releases

A new client cannot distinguish such an entry from a forged one.

| Option | Result |
|---|---|
| Ignore them | Rejected: after the upgrade, new clients would accept a revoked server |
| Accept them until the first signed entry arrives | Rejected: a revoked server that answers first sends none |
| Exempt certificates that this release issued | Rejected: a renewed copy of a revoked credential would be valid |
| A marker in the authority's certificate makes signatures mandatory | Chosen: the receiver's own file decides. An upgraded cluster is protected only after a rotation |

## Lifetime of a signature

Administrator credentials do not expire. Verification ignores the revocation of the signer: otherwise revoking an
administrator would reinstate names, and the merge order would matter. After a rotation nobody can verify the previous
authority's signatures, so `revoke-authority` signs every entry again with the next version.
If an operator skips that step, new servers and the command still take the entries from a majority of the configuration servers.

A signature with its certificate adds about 520 bytes, so the limit of 100,000 names became one of 8 MiB.
