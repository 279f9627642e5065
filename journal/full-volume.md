# A full volume

Figures are from a 32-core guest that other jobs shared, at a load average of 20 to 190. Counts are reliable, rates are not.

## Problem

Two sets of 256 MiB were filled with 4 KiB files, and 36,000 of them were removed, interleaved. After 150 s, 62 of 30,000 creates
succeeded. There were four causes:

- The cleaner copied a segment only if it held more garbage than data, and punched only gaps of 64 KiB.
- An unlinked file waited 20 s for handles that might be open.
- Each refused create wrote a log entry, into the reserve.
- A move carried a set's whole share, and the source freed nothing before its end.

## Garbage between small blobs

| Option | Result |
|---|---|
| Punch single blocks | Reasoned: a 4 KiB blob in a frame straddles two blocks, so its removal frees none. Kept for gaps between bulk blobs |
| Align small blobs | Reasoned: it pads every odd size in the steady state, and does nothing for stored data |
| Write into the gaps | Reasoned: a torn write would damage synced neighbours |
| Copy at any garbage ratio | Reasoned: one removed file can cost the copy of 256 MiB |
| **Charge small blobs 1/16 more, and admit by the charge** | A removal makes room at once, and a freed byte costs at most 16 copied bytes |

The urgent passes start below twice the reserve, so an emptier disk behaves as before. The charge costs no capacity in practice,
because the passes also free the commands and padding in the log.

| Two sets of 256 MiB, 4 KiB files | 0.2.1 | Now |
|---|---|---|
| Files that fit | 111,742 | 115,650 |
| Creates of 30,000 that succeed after 36,000 removals | 62 | 30,000 |

On three ext4 loop devices of 512 MiB, the first version reused only 86% of the removed 4 KiB files and 93% of the 13,001-byte ones.
The measured space dips for a moment: an index of 19 MiB was seen at 39 MiB. Since a set waits 3 s before its first refusal, the
figures are 90% and 99.6% in two runs with 4 KiB, and 98% with 13,001 bytes. The run with 90% ended while two members reported 17 MiB
less than the third, which we take for a slow compaction.

The simulator found two more causes of a false `ENOSPC`. A member between two attempts of a rebuild counted its second generation
as used. A finished checkpoint kept the garbage of its source. Releasing every checkpoint on a full disk would let writes starve a
rebuild, so one that is being read stays until the log after it is dropped too.

## Unlinked files

An open file must survive 20 s without contact, and opening sends no request.

| Option | Why not, or result |
|---|---|
| A shorter grace period | Breaks that promise |
| Log or announce each open | A request or a commit for each read of a small file |
| Only let writes wait | No error, but 22 s. Kept as the fallback |
| Poll all clients | One of 12,000 has always just exited |
| **Poll the clients that recently received the file's attributes** | 6 s after an unlink, 8 s after the last close |

The leader appends 32 bytes to a queue for each such reply, and scans the queue only when unlinked files hold space that matters.
No file goes earlier than 5 s after its unlink, so a client that is in contact is safe by its renewal alone. A client answers 2 s
late, because the kernel sends the lookup and the open as two requests.

The queue is not replicated, so after a failure the new leader falls back to the grace period. At first three common events did too.

| Event | Option | Result |
|---|---|---|
| A user has exited | Take a closed connection as its end | Reasoned: a reset connection looks the same, and its client may have the file open |
| | **The session announces its end to the sets that answered it in the last 35 s** | `fallocate` of the freed space returned after 5.7 and 5.9 s |
| Planned handover | Log the queue | Reasoned: the leader serves reads after its last entry |
| | **Send it to all members after resigning** | 5.6 and 5.7 s. Only the leader of the next term imports it |
| Acquired slots | **Gaps by slot, and the slots' uses travel with the handoff** | Under 9 s in the simulator |

The successor has no connection to an idle client. The predecessor therefore pushes an empty poll, whose answer goes to the successor.

`fallocate` compared its length with the usable space only, so it failed throughout those 20 s. That would explain one failure 17 s after an
unlink, whose logs we no longer had. The survey for `df` now also sums the unlinked files. `fallocate` waits for them, and so does a full set
that holds only their later chunks.

The scenario for that set found one more delay. Urgent passes stopped at twice the reserve and resumed at the next tick, so writers got about
one reserve a second: 5 MiB took 4.3 s on a disk of 16 MiB. The reclaimer now watches for the next shortage for one interval.

## Refusals

The first design had the client mark a request as repeated, and logged only those refusals. That was wrong: the guarantees allow the
network to repeat a message, and the simulator does so. A logged floor on request timestamps would refuse live requests too, and depends on the clocks.
A request now carries the token of the leader that last answered its client. Only that leader proposes it, and it remembers
its refusals. After 50,000 it changes its token and forgets them.

## `df`

The configuration store's figures stop while it is down. A survey by each client is 333 requests for each call, and one by each
server needs a mesh of connections. One set therefore surveys on demand, behind one level of caching leaders.

A count of inodes that each new leader makes would scan 22 million records at each failover. The count is a replicated record.
Old data has none, so old log entries apply as before, and a leader then extends it over the existing inodes in pages.

## Cost

`shoal bench publish`, 64 clients, one set, 6 s, alternating, at a load average of 128 to 189. The newer build also holds the other
changes since 0.2.1.

| | 0.2.1 | Newer build |
|---|---|---|
| Publishes a second | 4,631, 3,769, 3,558 | 3,358, 3,906, 3,236 |
| CPU of the three servers for each, µs | 314, 371, 344 | 378, 403, 426 |
| Bytes that a replica writes for each | 6,014, 5,466, 5,890 | 5,308, 6,499, 6,106 |

The ranges of rates and of bytes overlap, and CPU time is 17% higher. In a profile of the servers, the functions that this page
describes take 0.9% of the samples, without their callees. Nothing was measured at 15 TB. One step still grows with the data:
choosing candidates visits each segment's record in memory, 60,000 at that size.
