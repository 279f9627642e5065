# Admission

## Problem

1,500 clients that each wrote one file of 1 MiB to one set got 49 files a second, where 16 clients got 332. They sent each write
11 times, with the servers on a disk. The leader, with `--memory 64MiB`, reached 1,336 MiB and lost an election. It received and decrypted every payload,
refused it because 48 MiB were already pending, and received it again.

All figures are from a 32-core guest that was compiling and testing, with the servers on tmpfs unless stated. The load average
is given with each. Rates there vary by a factor of two; memory and request counts do not.

## Roofline

The leader's loop decrypts each byte once and encrypts it twice. That took 2.3 to 3.8 ms for each MiB here, so one set takes
260 to 430 MiB/s. Whatever else the loop does for a waiting client comes out of that. With 12,000 clients a write waits for about
30 s, so one exchange a second for each client is 30 exchanges for each write, at 20 to 100 µs each.

## Result

1,500 files of 1 MiB, three alternating runs, load 55 to 111:

| | Files a second | Sends for each write | Largest process, MiB |
|---|---|---|---|
| 16 clients | 206, 231, 230 | 1.01, from handovers | 72, 66, 72 |
| 1,500 clients, 0.2.1 | 51, 47, 61 | 12.0, 10.6, 11.0 | 1,271, 1,243, 1,231 |
| 1,500 clients, admission | 156, 147, 201 | 1.00 | 143, 147, 143 |

That is 64% to 87% of the rate of 16 clients, and misses the target of 90%. Much of the loss is in the first 2 to 3 s, in which
the clients create their files, generate 1.5 GiB on four threads and connect to the followers. With 12,000 clients the share
was 54% and 69%. [Admission](component-figures.md#admission) has the current figures. No run was on an idle machine.

A leader was paused under 12,000 clients with files of 200 KB. Its successor was elected 0.37 s later and stayed, and 0.9% of the
writes were sent again.

## Grants, or not reading the socket

The prototype in 84085c8 reads partial messages from 32 connections at a time and leaves the others unread, with timeouts
suspended. 1,500 clients, 1 MiB each, three alternating runs, load 51 to 64:

| | Files a second | Leader's socket buffers, MiB | Largest process, MiB |
|---|---|---|---|
| Not reading | 154, 163, 123 | 209, 247, 191 | 1,532, 1,600, 1,626 |
| **Grants** | 160, 251, 253 | 2, 4, 4 | 142, 140, 143 |

The prototype's process memory is its own fault, and probably cost it rate: the parser allocates a payload at its header.
The socket buffers are inherent, about 150 KiB for each connection, which extrapolates to 1.7 GiB at 12,000. An unread socket
also hides the renewals and recall acknowledgements behind the payload, and whether its client is alive.

A grant costs a round trip. So an uncontended connection gets a window for 1 s. It expires, which needs no revocation and
leaves no credit with idle connections. With 20 ms added to the client's round trip, alternating:

| | 0.2.1 | Grants and windows | Load |
|---|---|---|---|
| One stream for 4 s, MiB/s | 174, 217, 213 | 162, 222, 222 | 110 to 172 |
| One stream for 3 s, MiB/s | 165, 141, 157 | 104, 127, 152 | 64 to 73 |
| One client, files of 667 KB a second | 20.0, 19.5, 20.0 | 19.5, 19.5, 20.0 | 64 to 73 |

The second row is unexplained. Its slow runs also took more CPU time for each MiB.

## Smaller files

4,000 clients with their own connections create 16,000 files. One run each, load 64 to 87:

| Size | | Files a second | Sends for each write | Largest process, MiB |
|---|---|---|---|---|
| 48 KiB | 0.2.1 | 994 | 2.6 | 331 |
| | Admission | 1,591 | 1.0 | 205 |
| 16 KiB, within the base window | 0.2.1 | 2,274 | 1.0 | 166 |
| | Admission | 2,884 | 1.0 | 200 |

A base window of 64 KiB would let 12,000 connections hold 750 MiB, so it is 16 KiB. With 4 KiB publishes, the functions of
admission were about 2% of the leader's profile. The budget is capped at 64 MiB because Raft has only 16 MiB in flight, and
admitted writes are repeated after a failover. Other caps were not measured.

## Waiting costs the leader time

The first run with 12,000 clients did not collapse, but the set received 142,000 probes and 99,000 renewals of open handles
for 12,000 writes.

- A waiting client used to probe all members about once a second. It now probes once, and then leaves a long poll with each
  follower. At first every answered renewal restarted the probing, and the keepalive backoff too.
- The leader now defers the reply to a waiting client's renewal, and repeats the request itself. 88,051 and 52,993 renewals
  became 12,156 and 11,865. A longer period, or a reply that extends the term, was rejected without a prototype: both shorten the pause
  or the slot move that an open, unlinked file survives.
- A probe in flight made a write open a second connection. It no longer does. Its gain by itself was not measured, and the
  peak over the writes and the reads is still near 16,000 connections.

## Where the rest goes

Suspects were switched off in a temporary build, without the two changes above. "No probes" includes the standby connections.
12,000 clients, one run each, load 141 to 298:

| | Files a second | CPU time of the leader's loop for each write, ms |
|---|---|---|
| Before the two changes | 279 | 3.29 |
| With them | 298 | 3.10 |
| No probes and no renewals | 338 | 2.84 |
| Also no generation of content | 316 | 3.05 |

An earlier pair gave 175 before and 211 after. Few clients get 507 to 576, so both suspects together are a quarter of the loss
at most. The leader's loop is busy throughout. In every variant the first 6 to 9 s stay under 200 files a second. In that time
later processes still connect, and the leader receives 20,000 to 23,000 `execute` requests for 12,000 creates, probably because the
directories are widened. Afterwards the rate is about 350, or 420 without probes and renewals. The profile is flat, with 45% in the
kernel. Keepalives, polls, and the first large transfer on each TCP connection are the remaining suspects. None is confirmed.

With 1,500 clients most of the loss is in the first two seconds. These are the files finished in them, in two runs at load 57 to 72,
where later seconds had about 190 each:

| Unchanged | No probes | No generation of content | Neither |
|---|---|---|---|
| 80, 106 | 65, 184 | 135, 235 | 215, 275 |

Each benchmark thread generates 375 MiB at the start, and TLS handshakes are 31% of the client's profile, with the untimed ones.
The benchmark was not changed. Renewals do not matter here: there are 0.2 to 0.6 for each write.

With `--memory 64MiB` the leader's read threads are also active in a burst. The log's cache of 16 MiB is no larger than the entries in
flight, so a slower follower is probably served from the disk. That was not changed.

## On an idle machine

The miss is not an effect of other work. On an idle 32-core machine with a disk, 1,500 clients wrote 224 and 265 files a second, and
16 clients 315 and 366: 71% and 72%. The rate of 16 clients is the roofline, since the set then does the same work without any queue.
0.2.1 had 308, 362 and 323 with 16 clients. Two runs with 12,000 clients verified every file, with no election and at most 396 MiB, and
missed the target too; their rates were not kept. In a third run the host withheld 245 s of CPU time, and one client process got no
layout within its 15 s.

## A rebuild in a burst

A follower was killed while 1,500 clients wrote 10,000 files of 1 MiB, at 324 a second. The spare copied 1.9 GB in 6 s. It then
replayed the log at about 290 MiB/s, and became a voter only 9 s after the burst. With a capacity of 10 GiB it needed a second
rebuild, since the log keeps an eighth of the capacity. Pacing writes by a recovering member's progress would bound that, but would let one
slow spare throttle its set. It has not been built.

## Do the scenarios need the fixes?

| Disabled | Scenario | Result |
|---|---|---|
| Offers | `write-burst` | Too many writes in flight |
| Long polls instead of probes | `write-burst` | About 1,400 probes |
| Long polls, with no probes either | `write-burst-with-paused-leader` | The writes do not resume in 1.5 s |
| The refusal of writes that wait for a lease | `write-burst-with-cut-off-holder` | Another file's write takes about 12 s |
| The lease holder's reserve | `write-burst-on-leased-file` | Passed at first. It fails now that the buffer exceeds the holder's window and the sends are counted |
| The deferral of renewals | `queued-renewal` | 9 renewals instead of 1 |
| The leader's repetitions | `queued-renewal` | The open, unlinked file is lost |
| The reply after a failed repetition | `queued-renewal-with-move` | Passes, so no test needs this reply |

## What failed

| Mistake | Found by | Fix |
|---|---|---|
| A paused client held a window of half the budget and grants for the other half | A unit test | Its grants are limited to half of what windows leave |
| A silent connection at the head was polled and passed, which a slow server could repeat for ever | A test of the order | One connection at a time gets budget without a poll |
| A granted request that never arrived kept its budget while its connection had other traffic | A random seed, where a move never ended | A timeout cancels the grant |
| A new leader answered 12,000 long polls in one iteration, and was deposed within 0.5 s | The logs of a run; the cause is inferred | Writes to clients are limited to 10 ms an iteration, as reads are |
| A saturated leader handed over two or three times in a burst, and each time up to about 50 writes were repeated | The same | No handover for load while over one budget waits. A slow leader under such a load therefore stays |

Stopping only at the budget was rejected for paused clients: 1,000 of them would hold it in turns of 2 s for a minute. A poll
holds no budget, so they delay the others once.
