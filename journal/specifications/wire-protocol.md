# Wire protocol: specification

The rules and limits of release 0.4.0, case by case. [The manual](../../docs/wire-protocol.md) has the overview.

## Connections

A process opens one connection for each address and channel, on first use. The channels are default, bulk, stream and
heartbeat, so that file data never queues ahead of a small message. The stream channel carries the content of large files, and
its caller runs it on up to four other threads, which start on first use. An idle connection carries no frames and holds no buffer.
Any connection to a replica set but the default one closes after 1 to 2 minutes without a call.
A client's default connection to a server carries 4 calls with file content at once, and 4 more in each 10 s. So only a continued transfer opens another connection.
Until its bulk connection is open, a client sends a file's first MiB over the default connection if that has no call other than a probe.
A client's renewals and probes use the default connection too. One that has waited there for 0.5 to 1 s, while 64 KiB arrived or are unacknowledged or a message is incomplete, times out.
They then use the heartbeat channel, until that call or a later one is answered on the default connection.
Frames that are sent in one iteration of the event loop share TLS records and one system call, up to 256 KiB at a time.

A client that still uses a set after 3 to 8 s also opens the default channel to its followers, and checks those connections
every 30 s of use. A new leader therefore needs no handshakes from frequent users. A client whose uses of a set are over 16 s apart connects only to its leader.
A client connects to the members of a new set at a random time within the *connection window*: 0.25 s for each set beyond 16, and at most 30 s. The set's first move waits as long, unless the configuration leader changes.

A client's connection to a replica set *tolerates delays*, and so does any other while a request or probe to a leader waits on it.

| Event | Effect |
|---|---|
| The connection is refused, reset or closed | Its calls fail at once with `kUnavailable`. The next call reconnects |
| A connection attempt fails | The next attempt starts no sooner than 20 ms later; calls wait for it. A host name is resolved again, and its addresses are tried in turn |
| The name service fails, or does not answer within 50 ms | The attempt uses the host's last addresses, and the log names the resolver's error once. A process resolves every server's name when it learns of that server, and keeps the addresses in memory |
| Either side rejects the other's certificate | Calls fail with `kAccessDenied` |
| A call's timeout passes | It fails with `kTimeout` about 20 ms later. The connection stays open |
| The bulk or stream channel is still transferring messages | The timeouts of its calls restart, for up to a minute, so that a saturated link carries no repeated call. That ends for a call once one that started after its timeout is answered |
| An answer is owed and nothing arrives | The connecting side sends one keepalive within 500 ms, and closes the connection after 2 s without an answer. A slow handler does not cause this, since the transport answers keepalives itself |
| The same, if the connection tolerates delays | It sends a keepalive after 11 s, and closes after 22 s. If the peer's host has acknowledged nothing for 2 s, a *path probe* opens a TCP connection and sends 32 bytes, without TLS. The silent connection is replaced if the server closes or refuses that probe first, which shows lost packets and not a queue |
| The timeout of a request or probe to a leader passes | It keeps waiting, for up to a minute, until a later call on its connection is answered. That call's round trip is added to its timeout. So a late reply counts, and a queue gets no repeated request |
| Calls wait and the peer answers keepalives | The time between keepalives grows with the wait, up to 8 s. It is 11 s if the connection tolerates delays |
| TCP does not connect within 1 s, the peer's host is silent for 2 s during the handshake, or the handshake takes 30 s | The attempt fails. If the connection tolerates delays, the first two limits are 5 and 22 s |
| The peer's host acknowledges nothing for 2 minutes | The kernel closes the connection, even an idle one |

The transport never resends. After `kUnavailable` or `kTimeout` the request may or may not have been executed.

## Flow control

| Limit | Value | When it is reached |
|---|---|---|
| Unsent bytes of a connection | 128 MiB | New calls fail with `kUnavailable`; one-way messages are dropped |
| Unanswered requests (their bytes plus 1 KiB each) and unsent bytes of an accepted connection | 128 MiB | The server stops reading from it |
| Unsent replies of an accepted connection | 256 MiB | Further replies become "no response" |
| Inbound handshakes whose first input the server is processing | 256 | Others wait, and the server stops accepting |
| Unfinished inbound handshakes | 4,096 | The server closes the oldest one of the host that has the most |
| Accepted connections | The hard `RLIMIT_NOFILE` less 2,048, and at least a quarter of it | The server likewise closes one without a finished handshake, once that is 250 ms old. Otherwise it logs a warning and tries again after 100 ms |
| Connections of clients | The previous limit less 2,048, and at least three quarters of it | The server logs a warning, and closes a further one with the reason. The client tries again after 1 s. It first closes any client's bulk, stream or heartbeat connection to make room |
| Those auxiliary connections | They are declined above 7/8 of the previous limit | The client uses its default connection for a minute |

[Admission](admission.md) limits the file content of all connections together. One iteration of a server's event loop reads from
clients for at most 10 ms, and writes to them for about as long. Heartbeats and Raft's connections thus do not wait for thousands of sockets.

## Socket threads

A server's event loop does its own socket I/O and TLS while that fits on one core. Once it uses 85% of a core and serves 256 connections, it moves them to other threads:
half of the process's CPUs, up to 3, for clients, and as many for other servers. The connections return when the load falls.

## Measured costs

`ninja -C build transport_benchmark && build/bin/transport_benchmark`, over loopback with OpenSSL 3.0, on a busy 32-core AMD EPYC virtual machine. Ranges cover three runs or more.

| 12,000 simultaneous connection attempts to one server | All served after | Server CPU for each |
|---|---|---|
| With [tickets](../../docs/security.md#tickets) | 3.2 to 3.4 s | 0.45 to 0.48 ms |
| With certificates | 6.7 to 8.4 s | 1.1 to 1.3 ms |
