# Revocation, rotation and tickets

## Problem

In release 0.2.1, withdrawing one leaked credential took a new authority and a restart of 400 servers and 12,000 mounts.
A certificate stated only a role, so an administrator could not tell two clients apart either.

## Where the revocation list lives

| Option | Verdict |
|---|---|
| A CRL file on each server | An edit on 400 hosts. The authorities of 0.2.1 also lack the key usage for signing a CRL |
| Short-lived certificates | A wrong clock or a failed renewal job would stop the cluster. Expiry is therefore optional, and only for clients |
| A record in the configuration store, sent with heartbeat replies | Nothing can be revoked while the store is down. A server that restarts during that outage still needs its peers for what it missed. Restoring an old backup would reinstate credentials |
| A list on every server, merged entry by entry | Chosen |

The third option needs the fourth to close its gaps, and the fourth is enough alone. Entries for different names are independent, so they need no
total order. The command writes to every server, and each server polls five others with a digest. At 400 servers that is 133 small calls a second
at each configuration server. Servers only pull, so the holder of a server credential cannot add or reinstate a name by a request.

At first the configuration leader polled only the first healthy set. An independent review found that a revocation during an outage of the store
and of that set never reached either of them, although a majority of the storage servers had it and the command had succeeded. In
`StoreAndSetThatBothMissedARevocationFetchIt`, the set still accepted the credential after 60 s. The leader now polls three random live
storage servers, so a poll misses a majority with a probability below 1/8. Visiting them in order could take 200 s at 400 servers.

The list holds names and not serial numbers. An administrator who has lost a laptop no longer has its certificate, and a renewed
credential must stay revoked.

## Rotation

| Option | Verdict |
|---|---|
| A trust bundle: first trust both authorities everywhere, then replace the certificates | One more round over 12,400 hosts. Replacing the servers' certificate before the last client trusts it cuts that client off |
| The previous authority signs the new one | Needs the previous key, which may be lost. The authorities of 0.2.1 have `pathlen:0`, which forbids an intermediate |
| One file with a credential of each authority, selected by TLS's `certificate_authorities` extension | Chosen. Any order works |

The check before an authority is revoked reads the servers' open connections. So a connection must move to the new authority
once both of its ends have it, also an idle one, and must not disappear otherwise. If the server closed it, an idle mount with an old file
would become invisible to that check. The server therefore asks its peers to reconnect, within a window that limits it to 200 handshakes a second.

## Failing quickly

A client cannot simply fail its calls when it is refused. A change that it sent before the revocation can take effect
[until its deadline](request-deadlines.md), so an early error would be a wrong answer, and a busy mount always has such a change.
The server therefore keeps answering earlier requests for 0.5 s, and its refusal states the greatest call id that it has run. Later calls
are known not to have run, and fail at once.

## Measured on a local cluster

One run each, with six storage servers, on a 32-core machine with a load average of 66 to 82.

| Run | Result |
|---|---|
| A whole rotation of credentials from 0.2.1, while a mount published for 35 s and copied files of 16 MiB | No error, no wrong answer and no election. The slowest publish took 127 ms, before the rotation began |
| Revocation of a second mount under load | `touch`, `ls` and `df` failed with `EACCES` after 0.74, 0.26 and 0.51 s |
| A new server credential under 2,000 library clients with 9,304 connections, at 400 publishes a second | No error. The p99 of one second rose from at most 78 ms to 277 ms, and was back after 3 s |

## OpenSSL's tickets

`handshake_benchmark` runs 12,000 handshakes in memory on two threads, as a server has, with OpenSSL 3.0.19. The table has the CPU time of the
server's side in three alternating runs. The 32-core machine had a load average of 70 to 72. OpenSSL's tickets had their best case: one key, and no new
ticket after a resumption.

| Authentication | For each handshake | For 12,000, on each thread |
|---|---|---|
| Certificates | 790, 738, 661 µs | 4.7, 4.4, 4.0 s |
| OpenSSL's tickets | 460, 654, 503 µs | 2.8, 3.9, 3.0 s |
| Pre-shared keys (kept) | 214, 201, 245 µs | 1.3, 1.2, 1.5 s |

OpenSSL's ticket contains the client's certificate, which the server decodes at each resumption. That costs 2.1 to 3.3 times as much, and adds 1.5 to 2.7 s
whenever 12,000 clients reach a new leader without a standby connection. The goal for a whole failover is 1 s, which even the kept design meets only
through standby connections. OpenSSL's tickets would also need a rotating secret that all servers share, whose distribution is more of our own protocol than one HMAC.

A rotating key would limit the life of a stolen ticket. Here a ticket is revoked and expires with its credential, and its key changes with the server credential,
which can now be replaced while the volume serves.
