# Admission: specification

The rules and limits of release 0.4.0, case by case. [The manual](../../docs/wire-protocol.md) has the overview.

A server admits file content before it is sent or read from the disk. In a burst, writes wait in their clients, and reads wait
as small requests in the server. Applications see a delay. `request_timeout` still limits each operation.

## The budget

Each server has one budget: half of its `memory` setting, and at most 64 MiB.

| Transfer | Holds budget |
|---|---|
| A write, or a batch of a slot move | From its grant until its reply |
| A reply with over 16 KiB of content, or a listing page of over 256 entries | From before it is read until the client confirms its arrival |
| Smaller replies, requests without content, and the first 16 KiB of content in flight on a connection | Never. They do not wait, and take one round trip |
| Raft, heartbeats and rebuilds | Never. A leader has at most 16 MiB in flight to each follower, and a rebuild fetches 4 MiB at a time |

Waiting connections share the budget equally by bytes. A connection with many requests therefore gets no more than another, and
a small write passes large ones. Every transfer is admitted in the end.

Three classes each have a reserve of an eighth of the budget, or of one transfer if that is larger. A class can use its reserve
even while the others hold the whole budget.

1. Writes that other requests may wait for: those beyond a file's first MiB, and slot moves.
2. Other writes.
3. Replies.

## Scans

A *scan* is a listing page of over 256 entries, a request for the attributes of over 64 files, or a page of `shoal fsck`.
A leader runs scans in slices of 0.25 to 5 ms, in round-robin order of their connections. A slice has at least one scan.
While other requests arrive, scans get a third of the event loop's time. If several scans then wait, a listing page has at most 512 entries.

## Memory

| Part | Bound |
|---|---|
| Caches and write buffers | `memory` |
| The key filter | 2 bytes a key of the index, up to `key_filter_memory`. While it grows, the old one exists too |
| Admitted content | 1.25 times the budget with the reserves, plus one transfer for each class |
| Log entries in flight to followers | 16 MiB for each, mostly the same memory as the admitted content |
| A connection | About 25 KiB, plus up to 16 KiB of unadmitted content and about 3 KiB for each request in progress |
| The kernel's socket buffers | The same content in transit, since a server reads whatever it has granted. A waiting connection has none |

With `memory = "64MiB"` and 12,000 connections that each carry one request at a time, that is about 660 MiB in the process. It is
470 MiB if the files are larger than 16 KiB. A client has one [connection](wire-protocol.md#connections) to a server, and up to three during a continued transfer.
The kernel also needs a few KiB for each socket.

## Protocol

Signals travel in [frames](../../docs/wire-protocol.md#frames) of kind 6. The body has a kind (1 byte), a flag for class 1 (1 byte), a size
(4 bytes) and a window size (4 bytes).

| Kind | Signal | Sent by | Meaning |
|---|---|---|---|
| 1 | offer | caller | The call has this many bytes of content. Also requests a window |
| 2 | cancel | caller | The call has ended without a reply |
| 3 | poll answer | caller | Everything before the poll has arrived |
| 4 | queued | server | The call is waiting. Its timeout stops, so it is not repeated |
| 5 | grant | server | Send the call, or it is being served. The timeout restarts, with at least 3 s. May include a window. Repeated about once a second for a write of over 16 KiB in service |
| 6 | poll | server | Follows each admitted reply. Precedes a grant to a connection that has been silent for 1 s |

A **window** lets a connection keep that many bytes in flight without offers, for 1 s. A server grants one only while no other
connection waits, and all windows together take at most half of the budget. An uncontended writer thus pays the offer's round
trip about once a second.

A client renews its open files every 4 s. If a transfer waits on the same connection, the leader defers the reply to that renewal
and repeats the renewal itself. It replies when a transfer leaves the queue, a repetition fails, or a poll is unanswered for 2 s.
The client then resumes its own renewals.

## Failures

| Event | Effect |
|---|---|
| A client's process ends | Its grants and its offers are released at once |
| One client is paused or cut off | Beside its window, it holds at most half of the remaining budget, plus one transfer |
| Many clients are paused or cut off | The server closes the connections that hold budget after 2 s of silence, if others wait. Those that only wait fail their poll, and keep their position until they answer |
| The leader fails or is paused | A waiting client has a long poll at one follower, which answers as soon as the leader changes |
| A member falls silent while reads wait in its queue | They time out 2 s after an unanswered keepalive, which is after 3 to 11 s, and the leader serves them. The connection stays |
| No reply is admitted for 4 s, as with a stalled disk | Waiting reads are refused, and their clients try again or ask the leader |
| Writes hold budget while they wait for a silent lease holder | After 0.5 s they are refused if other transfers wait. Their clients repeat them |

## Limits

- The budget covers file content, listings, and the large extended attributes of one live inode. Other requests are limited only [for each connection](wire-protocol.md#flow-control).
- A client whose transfers wait on its bulk or stream connection still sends a renewal every 4 s.
- A deferred renewal can keep an unlinked file that its client has closed meanwhile, until the deferral ends.
- During a rebuild the log is retained up to 2/3 of the usable space, or an eighth of the capacity if that is more. Once clients have written a quarter of
  their budget, the leader paces all proposals by the progress of the copy. It does not while that has stalled for 2 s, so a source or a link
  of under 2 MiB/s can still make a rebuild start again. The pacing lasts until the member is a voter that keeps up without it.
- A paced proposal fails up to two heartbeat intervals before its deadline, so that it delays no read. After half of its time it may borrow from the rest of the budget. Beyond that it can time out.
- A change of leader repeats the writes that were admitted and not yet answered.
- A write whose slot moves while it waits is sent to the former owner first, and then again.
- A server trusts its authenticated clients to keep within their windows.
- A client on a slow link holds its grant for as long as bytes keep arriving. Many such clients lower the rate of the others.
- Writes to slots that are being moved are slowed to the pace of the move, and hold budget meanwhile.
- With 1,200 separately connected writers of 1 MiB files, one set on an idle 32-core machine reached 81% to 85% of its rate with 16. The target of 90% is not met.
