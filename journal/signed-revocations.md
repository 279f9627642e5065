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
| A marker in the authority's certificate makes signatures mandatory | Chosen: the receiver's own file decides. An upgraded cluster's servers are protected only after a rotation. Clients treat such entries as unverified |

## Lifetime of a signature

Administrator credentials do not expire. Verification ignores the revocation of the signer: otherwise revoking an
administrator would reinstate names, and the merge order would matter. After a complete rotation nobody can verify the previous
authority's signatures, so `revoke-authority` signs every entry again with the next version.

A signature with its certificate adds about 520 bytes, so the limit of 100,000 names became one of bytes.

## Entries that the receiver cannot verify

The first design ignored them, unless a majority of the store held them. After a rotation whose `revoke-authority` was omitted or interrupted,
new clients and an erased store accepted revoked names. `access/rotation-drops-revocations` passed on 69df01d7 and failed with that design.

| Option | Result |
|---|---|
| Servers refuse to reload a pruned file | Rejected: it does not cover a restart or the files of clients |
| `prune` keeps the previous authority for signatures | Rejected: newly issued files lack it |
| Clients enforce such a revocation until a verified entry revokes its sender | Chosen. A client reads the list of the affected server before it sends a request, so the order of the replies does not matter |
| Servers accept such a revocation from one peer | Rejected: one server could then exclude the administrator |
| Servers accept it from two peers | Chosen. One holder needs the [authority history](#previous-authorities) |

The cost: a server that is not yet revoked can make its clients refuse others, as on 69df01d7, and two servers can revoke a name together.
`ClientIgnoresARevocationThatNoAdministratorHasSigned` never revoked its forging server, so its input equals that of an incomplete rotation.
`RevokedServerNeedsAnAdministratorsSignatureToRevokeOthers` replaces it, with the same forgeries.
`ClientRefusesAServerThatAnotherReportsAsRevoked` now signs the server's own reinstatement, which otherwise never reached the rule under test.

## Previous authorities

With one holder and no `revoke-authority`, the other servers still accepted a revoked name.

| Option | Result |
|---|---|
| `prune` signs the entries again, or a holder refuses a pruned file | Rejected: `issue` also makes a file without the previous authority, for a server that holds nothing |
| Servers enforce one peer's entry in memory, as clients do | Rejected: if they relay it, revoking the forger no longer ends it. Otherwise it does not reach all servers |
| `renew` states the previous authority's key in the new certificate, and servers store and relay that certificate | Chosen. It needs no step of the administrator, and no server can forge it |

A previous authority can revoke but not reinstate, and only until it is revoked. So `revoke-authority` now renews the signatures first: an interruption leaves every entry verifiable.

## Large lists

`revoke-authority` first sent one request for each entry, and each made every server rewrite its file. It now sends 256 entries in a request.
These are single runs with eight servers on one loaded machine, on synthesized unsigned lists.

| Names | One entry per request | 256 entries per request | `shoal du` before and after the rotation |
|---|---|---|---|
| 5,000 | About 600 entries in 60 s | 8.4 s for all | 0.17 s, 0.69 s |
| 100,000 | Not recorded | Stopped after 60 s, at 15.1 of 16 MiB | 0.94 s, 1.86 s |

The first limits were 8 MiB for new names and 24 MiB for renewals, so a rotation of 8,000 names would have left no room for another revocation.
Renewals now stop at 16 MiB, and new names at 24 MiB.
