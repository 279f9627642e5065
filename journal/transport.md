# Event loop and transport

## Problem

A publish is several calls and several synced log writes, within a budget of 250 µs of CPU for the client and three replicas.
TLS is always on. One server must hold 12,000 connections, and a new leader receives all of their handshakes at once.

All figures are from `transport_benchmark` and `event_loop_benchmark` unless stated, on a 32-core AMD EPYC virtual machine that
was also compiling and running tests (load average 2 to 42). Bulk figures varied by a factor of two between runs of one binary, so
small differences mean nothing.

## Roofline

| Primitive | Cost |
|---|---|
| Round trip of 170 bytes over blocking loopback TCP | 95 µs, and 77 µs of CPU for both sides |
| Round trip between two threads over semaphores | 71 µs |
| Loopback TCP, one stream | 3.07 GB/s |
| AES-128-GCM in OpenSSL 3.0 | 2.95 GB/s (2.03 under load) |
| `epoll_ctl`, empty `epoll_wait`, reading the clock | 297, 171 and 29 ns |

Encryption and TCP in series allow 1.5 GB/s a core; we measured 1.17 GB/s at the same load. Our round trip with TLS, 87 µs, cannot
be told apart from plain TCP's. A call in a full batch costs 0.6 µs on the server.

The finding that matters: **waking an idle core costs about 35 µs here, as much as 50 batched calls.** On a saturated machine, where no
core is idle, the same round trip took 23 to 28 µs. Latency is set by the number of thread and process hops, not by their code.

## Event loop

Asio's handlers only record events, and the loop dispatches them after `poll` returns. Running them inside Asio would let a busy
socket extend `poll` without end, and `defer` would have no defined moment. The price is one `epoll_ctl` for each readiness event
and one more `epoll_wait` for each iteration, 0.5 µs together, so a hand-written epoll loop was not built.

Timers are a B-tree behind one kernel timer that only moves earlier. Starting and cancelling one among 10,000 takes 238 ns. A
`post` with the resumption of a coroutine takes 96 ns. Calls have no timers of their own: a connection scans its calls 20 ms after the
earliest deadline. A server with 12,000 idle connections used under 1 ms of CPU in 2 s.

## Spinning before blocking

Three alternating runs, spinning for up to 100 µs and yielding between polls:

| | Blocking | Log thread spins | Loops spin too |
|---|---|---|---|
| Job to the log thread and back | 71 to 78 µs | 21 to 25 µs | 3.1 to 3.3 µs |
| Call, median | 97 to 100 µs | | 20 to 24 µs |
| Server CPU for each call | 40 to 46 µs | | 21 to 27 µs |

We expected spinning to buy latency with CPU. When the next event comes within about 40 µs it saves both. But every longer wait, such
as the one for an fsync, costs the whole spin, and these closed loops have no such waits. It was therefore left off until it had been
measured on whole publishes; speed.md has that, and commit.md the present rule.

## TLS

OpenSSL is driven through a BIO that reads from and appends to buffers shared by all connections. Memory BIOs would keep a buffer for
each connection and add a copy, and `asio::ssl::stream` keeps several; neither was built or measured.

The parser copies each body and payload into its own allocation. Slicing the receive buffer would save that copy, but a retained name
could then pin 256 KiB. All user-space copies together are 6% of the bulk profile.

| Choice | Measured | Decision |
|---|---|---|
| AES-128-GCM or ChaCha20-Poly1305, 1 MiB payloads | 2.08, 0.94, 0.92 against 1.08, 1.22, 1.42 GB/s | AES-GCM. The runs do not separate them. ChaCha20 won `openssl speed` (3.11 against 2.03 GB/s), so repeat this on a quiet machine |
| P-256 or Ed25519 certificates | Server CPU for each connection: 920, 956, 940 against 918, 1018, 921 µs. Verifications a second: 19,300 against 11,800. Memory: 20.4 against 18.6 kB | P-256. No difference end to end |
| 2 or 4 handshake threads | 12,000 connections in 6.2 s at best, against 5.0, 5.0, 6.3 s at 1,090 to 1,300 µs each | 2. Doubling them gains a fifth and raises the CPU for each |

The signatures and the key exchange account for under 0.2 ms of a handshake's 1 ms. We did not profile the rest, and suspect
OpenSSL 3.0's certificate decoding and provider lookups. Handshakes run on a pool, since 1 ms on the loop is 1,500 calls.

## 12,000 handshakes at once

| Attempt | Time to connect all | Server memory for each |
|---|---|---|
| Stop accepting at 256 accepted sockets without a finished handshake | 7.5, 7.4, 16.7 s | 20 kB |
| Also retry when the ClientHello is unacknowledged for 2 s | 6.2, 16.9, 10.7 s | 20 kB |
| Count a socket only from its first byte | 6.4, 6.5, 6.6, 6.9 s | 46 kB |
| Also queue the sockets beyond the limit, without TLS state (kept) | 9.0, 9.0, 8.1, 7.6 s, at up to twice the load | 20 kB |

Our first guess for the slow runs, TCP's retransmission backoff, was wrong: the retry alone changed nothing. The slow runs ended once
silent sockets stopped counting, which fits sockets abandoned in an overflowing accept queue holding the limit until their timeout.
That fix in turn let every socket that was already accepted start its handshake at once, hence the queue.

## Cheaper handshakes

A standalone program ran both sides of a handshake in memory, with the production settings. CPU time of the server's side:

| Variant | One thread, range of the runs | Four threads |
|---|---|---|
| Certificates | 600 to 860 µs | 1,210 to 1,460 µs |
| A provider that offers only the EC decoder and key types | 470 to 880 µs | 640 to 940 µs |
| The same without checking the certificate's signature, as a cache would | 390 to 660 µs | 690 to 740 µs |
| An external pre-shared key with X25519 | 200 to 330 µs | 395 µs |

OpenSSL 3.0 builds a decoder from all of its algorithms for each certificate, under locks that threads contend for. Filtering the
provider removes only part of that, and was not kept. OpenSSL's own tickets were not tried: they contain the certificate, so the server
decodes it again, and a follower could not read its leader's tickets without shared keys anyway. [credentials.md](credentials.md#openssls-tickets) measures them.

Kept: tickets that are pre-shared keys ([security](../docs/security.md#tickets)). `transport_benchmark connections`, alternating:

| | Time to connect 12,000 | Server CPU for each | Failed attempts |
|---|---|---|---|
| Certificates | 8.4, 6.7, 7.8 s | 1,342, 1,113, 1,204 µs | 3,942, 109, 800 |
| Tickets | 3.4, 3.3, 3.2 s | 475, 481, 451 µs | 0 |

That is still seconds if every client needs the new leader at once, so clients also keep standby connections to the followers. They cost a
follower the memory that it would need as a leader. Leaders open none to each other, which would triple their mesh.

## Detecting a silent peer

After a partition or a power loss, TCP retransmits with growing delays and reports nothing for minutes. `TCP_USER_TIMEOUT` alone would
also close a connection whose server has paused reading, and would not notice a stopped process. So established connections use keepalive
frames, and the kernel's timeout covers only the handshake. Silence is counted in unanswered probes, so that a process that was itself
paused does not close all of its connections when it resumes.

## Allocator

`shoal bench publish --clients 512` on three servers, three alternating runs of 3 s:

| | Server user CPU for each publish, all three | Anonymous memory of a server, idle | After the run |
|---|---|---|---|
| glibc | 275, 274, 286 µs | 4.4 to 4.5 MiB | 108 to 112 MiB |
| mimalloc 2.0 | 247, 229, 229 µs | 6.6 to 7.2 MiB | 120 to 131 MiB |
| jemalloc 5.3 | 249, 233, 238 µs | 6.9 to 7.1 MiB | 128 to 132 MiB |

Release 0.1.0 linked mimalloc: 16% less user CPU for 2.5 MiB more when idle. The client's CPU did not change, and the
transport benchmark alone had shown no gain beyond its noise. [cpu.md](cpu.md) says why tcmalloc replaced it.
