# A late server gets less traffic

**Problem.** [On 12,000 mounts](full-size-0.5.0.md), one slow leader set the limit, and the mounts kept it saturated. Once it was late, it got 2,700 `ping` a second instead of 50, and up to 500 new connections a second.
It reached its limit of 15,904 connections three times. Nine client machines that ran out of CPU opened 4,000 to 7,000 connections a second, and seven never recovered.
In the batch on 400 servers, `ping` was 4.6 of 13 requests for an operation. [Earlier remedies](bug-overload-sustains-itself.md) had slowed each reaction down, but had kept all of them.

M: measured. C: computed. S: read from the source. No change here has run at full size.

## The result

The batch of `scripts/scale.sh time-profile`: 400 servers, 12,000 sessions and 120,000 operations, on an idle machine with 32 cores. M, the commits before and after alternately, without an error.

| | Before | After |
|---|---|---|
| Seconds | 23.4, 22.8, 20.9 | 17.9, 16.6, 17.4 |
| `ping` for an operation | 4.0, 4.6, 4.3 | 1.1, 1.0, 1.1 |
| Servers' CPU for an operation, ms | 5.3, 5.1, 4.7 | 3.9, 3.7, 3.8 |
| p99, s | 9.0, 8.7, 7.2 | 5.4, 4.5, 5.1 |

The changes were not timed one by one. The remaining pings were not traced. They include the long polls, and the two with which a transaction across sets first checks that both can commit, if they have not answered within 0.5 s (S).

## The reactions (S)

| To | Release 0.5.0 | Now |
|---|---|---|
| 200 ms without a reply | Probes all three members, again for each late request | One long poll at one follower, which lasts 20 s |
| A longer silence | Repeats those probes, and fetches the layout from random servers | One probe of the leader after 1.2 s or 4 times the client's mean call duration. A search only if that stays unanswered |
| A request that waits | A keepalive at the next tick of 500 ms, and one from the server when the request arrives | None for 11 s |
| File content while any call waits | Opens a bulk connection. A chunk always opened a stream connection | The first 4 calls in 10 s use the default connection |
| 2 s without an acknowledgement | Closes the connection, and repeats its requests after a handshake | Keeps it, unless a path probe overtakes it |
| No connection within 1 s; a handshake that is silent for 2 s | Starts again | 5 s; 22 s |
| The descriptor limit | Refuses whichever connection comes next, whose client returns each second | Closes an auxiliary connection. A declined one stays away for a minute |

## Finding the leader

The followers already watch the leader, so a client need not. It names the silent leader to one follower, which answers when it leads or follows another.
A probe of the leader remains for what no follower knows: a failed link between the client and the leader, or a whole set without power.

`pings-at-late-leader` (M, simulator, seed 1): 32 clients call one set every 3 s each, for 60 s at each delay. The leader's queue grows and drains.

| Peak delay of the replies | Calls | Pings at the leader: before; after | At the followers: before; after |
|--:|--:|--:|--:|
| 0.3 s | 635 | 101; 0 | 200; 71 |
| 1 s | 638 | 124; 0 | 470; 85 |
| 2 s | 641 | 112; 3 | 605; 88 |
| 5 s | 649 | 256; 15 | 1,347; 132 |

A killed leader stalls every client for 116 ms at the median and 166 ms at most, and a silent one for 352 and 487 ms (M, 200 seeds each). Before, it was 103 and 169, and 332 and 392. An idle group's election takes 300 ms longer, as before.

| Option | Verdict |
|---|---|
| Raise the 200 ms to 2 s | An overload of 120 servers took 5.7 s instead of 8.6, with 37% less CPU (M). But a silent leader is found only after 2 s |
| Poll both followers | Twice the polls. It helps only if the polled follower fails too, and then no majority is left |
| The proxy probes for all of its mounts | Not built. It adds a heartbeat period to a failover, and does nothing for servers and commands |
| No probe of the leader at all | A request that waits for a lock looks like a dead set, and work that avoids dead sets would be cancelled. So `is_unreachable` still causes a probe after 200 ms |

**What failed.**

- The first scenario had a constant delay, at which release 0.5.0 sent the leader only 24 to 44 pings up to 2 s: it learned that delay. One quick reply made it forget.
- The first probe came after 2 s. A leader that no client could reach then handed over after 3.5 s, and `leader-without-clients` allows 3. Hence 1.2 s, which the client's mean call duration raises.
- With that delay for servers too, a create across a failed link took 1.5 s instead of under 1. Servers start at 200 ms.
- A caller that cancelled its request as unreachable did so before the search for a relay had begun. `link-between-leaders` then took over 10 s in 3 of 40 seeds.
- A leader had taken its clients' probes as the sign of packet loss that starts a test of its links. Without them, `leader-with-packet-loss` missed its 3 s in 2 of 5 seeds. A follower now passes a long poll on as that sign.
- The probe that lets a lost request time out came 3 s after its sending, whatever the queue. At a constant delay of 5 s it alone caused 200 pings at the leader and 900 at the followers.

## A queue or a partition

TCP recovers from a partition only at its next retransmission, which can be as late again as the outage. So a silent connection must be replaced. But a queue is silent too, and there a replacement discards the reply and adds a handshake.
Release 0.5.0 guessed from earlier delays, for each link by itself, and its first guess was always a partition. A mount has 400 links, and forgot each guess after 10 s.

A queue delivers in order, so the two can be told apart. The path probe opens a TCP connection and sends 32 bytes. If the server reacts to those while the old connection is still silent, that one has lost packets.
It costs no TLS, and is not sent while the server's host acknowledges. It replaces the adaptive silence timeout, its retention and the reconnection jitter.

`stress/starved-client-reconnects-forever` gives a mount a round trip of 3.2 s (M). Release 0.5.0 fails a `mkdir` after 60 s. Now it closes no connection, and reconnects after a restart of the servers.
Opening a file on that mount still timed out, because its watch expired before the grant arrived.

| Option, by reasoning | Verdict |
|---|---|
| A limit on a process's concurrent connection attempts | A dead rack fills it, and then delays the connections to live servers. Telling the two apart needs a congestion window |
| A longer fixed silence timeout | It delays the end of each partition, and an open file's grace period allows 4 s for that |
| A probe without data | Queues that favour small packets let it overtake the requests |
| A whole second connection, and the first answer wins | It is the handshake that must be avoided |

**What failed.** A read that waits for admission has no timeout, and only the closing of its connection ended it. At a silent follower, which no long poll watches, that took 22 s.
Such reads now keep the keepalives of release 0.5.0, and time out 2 s after an unanswered one. The connection stays, and so do queued writes.
In `stress/silent-follower-stalls-queued-reads` they end after 3.4 s, and after 3.3 s in release 0.5.0 (M).

**Costs** (M, four mounts, on a busy machine). After partitions that flapped during handshakes, mounts resumed within 2.0 to 6.5 s instead of 0.8 to 3.4.
If a mount also cannot reach the follower that it polls, a silent leader stalls it for up to 1.6 s instead of 0.4.
By reasoning, a host name's dead address costs 5 s instead of 1. A new mount's first layout request still needs a round trip under 1 s.

## One connection for each mount

A server with 20,000 descriptors takes 15,904 client connections. 12,000 mounts need 12,000, but each chunk of a large file opened another for one to two minutes, and a late server's busy default connection opened a third.
Occasional content now shares the default connection: a mount must send a server over 0.4 calls a second to get another. Until then, up to 4 MiB can precede a small request.

That only makes the limit rare. The rule is that a further connection declares itself as auxiliary. The server declines it above 7/8 of the limit, and closes one whenever a default connection needs its descriptor.

M, one or two runs at a load average of 100: 283 clients read files of 4 MiB from servers with 2,000 descriptors, which take 375 client connections. That is the ratio of 12,000 to 15,904.
Release 0.5.0 refused clients, and stalled for 9.0 s. Now no client is refused, and the longest stalls were 2.5 and 1.1 s. Without a limit, a server had up to 572 sockets before and 443 after.

`scripts/scale.sh connections rate=1200` holds 12,028 connections within 20,000 descriptors, before and after. On that busy machine, its killed leader stalled calls for 1.4 s in release 0.5.0, and now for 1.5 s and, with a second election, 2.5 s.
So few runs neither show nor exclude a cost. The throughput of large files was not measured again.

## Growth

A new server got up to 3,400 handshakes a second, at the moment of its first handoff. Clients now connect at a random time after they see the set in a layout, and the controller starts no move to it until then.
Neither side knows the number of clients, so both derive the window from the number of sets: 29 s for 133 sets, or 410 handshakes a second from 12,000 mounts (C), and none up to 16 sets.
Copying during the window would save up to 30 s of a growth, but the source does not know when the set was added.
