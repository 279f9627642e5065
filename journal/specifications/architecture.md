# Architecture: specification

The rules and limits of release 0.4.0, case by case. [The manual](../../docs/architecture.md) has the overview.

## Placement

A name hashes to one of 65,536 slots, and the volume layout gives each slot to a replica set. Every record belongs to
one slot and moves with it.

| Record | Slot |
|---|---|
| Entry of a narrow directory | The directory's home slot |
| Entry of a wide directory | Top 16 bits of XXH3(name), seeded with the directory's id |
| File inode, with its first 1 MiB | That of the entry that created it, unless [that is refused](#inodes-away-from-their-entries). It is the top 16 bits of the inode id |
| Directory inode | Its home: the slot of its first entry in a wide parent, a random one in a narrow parent |
| Each later 1 MiB chunk | XXH3(chunk index), seeded with the inode id |
| Locks, lease marks and records, intents, decisions, retry records | That of the record that they concern |

`NAME.tmp`, `.temp`, `.part`, `.partial`, `.lock`, `NAME~` and `.NAME.XXXXXX` (any six characters) get the slot of
`NAME`, so that the rename of a publish stays on one set. Entries whose names differ only in those six characters
therefore share a slot.

Inode ids never change, and a rename moves no data. An entry whose inode is on another set costs one more request.

### Inodes away from their entries

A leader refuses a new inode in three cases. The client then creates it in a random slot, and adds only the entry.

| Case | Rule | The client avoids |
|---|---|---|
| One slot gains most inodes, as with one temporary name for all files | Since the server started, the slot has gained 1.5 times the widening threshold plus 8 times the mean of its set's slots. A directory counts as 1/32 of the threshold | The slot, for 10 s |
| The set is much fuller than the volume | Its share of free space is under half of the volume's | The set, for 1 s |
| The set is full | | The set, for 1 s |

After 8 refusals only a full set may refuse. After 16, or once no set is left, the create fails with `ENOSPC`.
It also fails if the entry's set has used half of its reserve. Later chunks are placed by hash alone, so a write to one
fails if its own set is full.

A random slot is never on a set that is [unreachable or stalled](#partial-failures). If the
chosen set turns out to be so, the client chooses again. That delays a `mkdir` by about 0.5 s, once for each session.

## Requests

A request names its slot and the epoch at which the client believes that the slot last changed owner. A set refuses it
if it does not own the slot or knows a later epoch, both before it logs the request and when it applies it. The refusal
carries the layout changes that the client lacks, including handoffs that the configuration has not recorded yet. Any
other reply to an older layout carries the same delta. A request also names its volume's id, and a server of another volume
refuses it.

A mutation carries (session, channel, sequence). The set keeps the outcome of each channel's latest request for at least 20
minutes, and moves it with the slot, so a repeated request takes effect once.

Each set has a logical clock: the greatest of its wall time and every timestamp that a request has shown it. A set's wall
time is the median of its members' clocks. With one member down, it is the clock that is closer to the median of all servers, or
to the last agreed time.

File times come from the logical clock, so an output is never older than an input that its client read, as long as the sets'
wall times agree within 0.5 s. If the logical clock is further ahead, the set subtracts an offset, and file times follow its wall time.

### Partial failures

| A set is | If | Effect |
|---|---|---|
| *Unreachable* | The sender has sought its leader in vain for 300 ms, or the leader has reported for that long that it refuses the sender: it is fenced, waits for a check or lacks a witness | New inodes, widening, transactions and background work avoid it, or wait for it without locks |
| *Stalled* | Its leader reports that an entry has been uncommitted for 4 times the recent commit latency: at least 300 ms, at most 10 s | The same, but it still gets reads, and the inodes that no other set accepts |
| *Relayed* | Another set's leader reaches its leader only through a third server | Requests take one more hop, and the status warns after 5 s |

A leader to which a set is unreachable probes it through that set's followers, and then through the other servers in turn. It uses the first
that works, and tries the direct link every second. Clients and the configuration leader use no such relay.

### Overload

A client's load on a set falls while that set answers late, so the set recovers once its backlog has drained.

| Request | In flight | Backoff |
|---|---|---|
| A call to a leader, without bulk content | One attempt, [until a later call is answered](wire-protocol.md) | Its timeout doubles from 3 to 30 s |
| A long poll, after 0.2 s of a leader's silence | One, at one follower, which answers when its leader changes | It lasts 20 s |
| A probe of a silent leader | One | After 4 round trips or mean call durations of the client, at least 1.2 s, growing to 8 s. After 0.2 to 2 s while work that could go elsewhere waits for it |
| A search, once a connection has failed or that probe is unanswered for 0.3 s and 4 round trips | One probe for each member, and its repetitions | 2 to 8 s while one is unanswered, and at most 3 s once the set has been silent for 10 s, for its layout requests too. Long polls report a new leader meanwhile |
| The renewal of expired watches | 128 single files for each set, and batches of 1,024 in sequence | 2 to 16 s from the second answer that takes over 0.95 s, except under a write lease |
| A shared read at the owner | None while the proxy is reachable, for 8 round trips of a slow owner, or until the owner has been silent for a sixteenth of `request_timeout` | One ping in 5 round trips measures a slow owner. The proxy repeats its own request for 20 s |
| A direct renewal beside a relayed one | None for 2 s, if the set's last direct answer took 0.3 s | |

A client's request states when it should arrive, on the leader's clock, and for a successor in the set's wall time. If most requests of several sessions are 150 ms late for 0.3 s, the leader has a *queue*, and does not hand over as `unreachable` unless no byte of a client has arrived for 2 s.
If they are 1 s late for 2 s, it is *overloaded*: its set is `degraded`, and a lock's timeout is 3 s and four times the longest delay during its holder's silence, from 15 s to 4 minutes. No page lease or write lease ends for a shorter silence. A delay counts at most as the time since the last timely request unless, for locks, eight sessions or the holder's own have been late. The overload ends after 8 timely requests, or 15 s without a late one. A lock's timeout is 15 s again 34 s after its last delay of over 3 s, or at the first timely request of a term that has had no late request and no eight stalled handshakes.

A queue can hold only handshakes and the data of closed connections, so that the leader receives no request. Only a timely request proves that there is no queue. A term begins without that proof, and a late request revokes it.

| State | Locks and leases | Unlinked files |
|---|---|---|
| Overloaded | The longer timeout | The grace period, and the retention of uses, start again |
| Eight handshakes are over 1 s old | The longer timeout, for their age | The same |
| No proof, and a handshake is over 1 s old or the set was overloaded at a late request in the last 34 s | The longer timeout, for a delay since the last request | The same, after 5 s without a timely request |
| No proof, in the 34 s after the term's start or a late request | The normal timeout | The same |
| A proof, and a handshake is over 1 s old | The normal timeout | The same |

## Directories

| | Narrow | Wide |
|---|---|---|
| Entries | All in the home slot | Spread over all slots |
| Listing, `rmdir` | One set | Every set. A small one that is listed repeatedly needs only the home |
| Rename within it | One commit | One commit on one set, otherwise [two](#operations-across-sets) |
| Times | Exact, from the home | [From the home](#times-of-a-wide-directory), which asks the sets that have changed it. It polls every set while several clients write |

A directory starts narrow, and becomes wide for good when one of these holds:

- It has 2,048 entries, or 2,048 files that were created in it still exist elsewhere. `--widening-threshold` and
  `--always-wide` set this when the volume is created.
- 32 sessions wait at once to add an entry to it. A mount is one session. Further insertions then wait up to 50 ms for the freeze.
- At least 8 sessions have taken 64 turns at adding entries, with no pause of 10 s. A volume of more than 64 sets needs one turn for each set.

To widen, the home checks that every set answers and commits. It freezes the directory's changes, has each set copy its *share* of the entries, and logs
the new layout. Reads continue meanwhile. The home removes its own copy only once every member of every set has its share, so that a revived set can copy it again.
A freeze that makes no progress for 250 ms is aborted, and later attempts get up to 4 s. Until every set answers, the directory works as a narrow one of any size.

Before its first change in a wide directory, a set asks the home whether the directory exists, and stays attached.
`rmdir` blocks those answers and then has every set confirm that it holds no entry and detach. Adding servers changes no
directory.

A listing is a snapshot, and is read in pages of up to 4,096 entries.

| Directory | Listing | Log entries on each set |
|---|---|---|
| Narrow, up to 4,096 entries | One reply | None |
| Narrow and larger | *Pinned* at its home, which also works across a widening | 2, at the home only |
| Wide, up to 256 entries in a session's last two listings, and a share lease would last | One reply, from a copy in the home's memory. An acquisition of the [share lease](#times-of-a-wide-directory) updates it | 1 on each set that has changed it. 1 on every set for a new copy |
| Wide, up to about 32,768 entries, and unchanged meanwhile | Read from all sets in parallel. Each then confirms that its share is unchanged | None |
| Any other | Pinned on every set, at the greatest of their clocks | 2 or 3 |

Sets keep removed entries only while a pin exists, and after its first second only those of its snapshot.

### Times of a wide directory

Each set records the last change of its share, and attaches at the home before its first one. The home logs where the directory's times come from.
Each change of that state recalls the read leases on the directory's attributes.

| State | Times | Cost of a `stat` | Ends |
|---|---|---|---|
| *Share lease*: no set is attached | The inode's | None under a [read lease](../../docs/caching.md), and otherwise one request | When a set attaches, with one commit at the home |
| Share lease with a *sole writer*, a session that has ended the lease twice in a row | The later of the inode's and that session's last change | The same, for that session | When another session reads or changes the directory, or two changes of the writer overlap |
| No lease | Unknown | The home acquires the lease: one commit on each attached set, and one at the home | With that `stat` |
| No lease, and the last ones were short | The latest of all shares | One more request, to the home, which polls every set that owns slots | When a poll finds no change for 1 s, or after a delay |

After three leases in a row of under 1 s, the home acquires none for 1 s. That delay doubles with each further short lease, up to 32 s. After a failover or a move of the home, the first acquisition asks every set.

One poll serves all calls that arrived before it, and busy clients combine their calls through their [proxies](caching.md#lease-proxies). A home sends at most 8,000 such requests a second.
The next poll raises each set's clock to the result before the calls return, so every later change advances the time. After a lease, the next attachment does that.

An acquisition fails if an attached set is unreachable or does not answer for 1.5 s, or for 0.25 s while a change waits. Changes then continue.
`stat` waits for that set, and so does setting the modification time to a given value. If the failure ends a sole writer's lease, the next acquisition adds 1 µs, since that writer may have seen the latest time.

For snapshots, a set also reports its first change to the home, and defers further reports for 2 minutes.

## Operations across sets

The client coordinates a transaction, but holds no state that its recovery needs.

1. It *prepares* each step but the last. A prepared step is logged as an *intent*, which locks its records.
2. It executes the last step, in the *decision slot*. That log entry is the commit point.
3. The intents are resolved afterwards. A request that meets one waits.

After a wait of 250 ms, or once an intent is 3 to 6 s old, its set asks the decision slot, which aborts the transaction unless it has committed.
Both times double with each attempt. Of two conflicting transactions, the younger starts again and keeps its priority.

The requests that wait for one lock form a queue at the leader, oldest first. They pass in order, up to the next one that
takes the lock. Link count steps of one inode share its lock while the count can reach neither 0 nor its limit.

Before its first step, the client pings the deciding set, unless that has answered within 500 ms. An operation towards a
set that is down therefore waits without locks.

If the client already knows the inode, as a mount does from the kernel's lookups, it prepares both steps of a two-set
rename, unlink or `rmdir` at once. That excludes a rename that replaces a name or moves a directory to another parent, and
the `rmdir` of a wide directory. The transaction is then committed exactly if both intents are logged, and each set can
find that out from the other. If either step is refused, the client starts again with the serial form.

| Operation | Prepared | Commit | Serial commits |
|---|---|---|---|
| Create; `mkdir` in a wide parent; rename or unlink on one set | | everything | 1 |
| Rename across sets | source entry | destination entry | 2; 1 in parallel |
| … replacing a file whose inode is not on the destination's set | and its link | | 3 |
| `mkdir` in a narrow parent; create away from the entry | inode | entry | 2 |
| Link | link count | entry | 2 |
| Unlink of an inode on another set | link count | entry | 2; 1 in parallel |
| `rmdir` | entry | directory inode | 2; 1 in parallel; 4 if wide |
| Directory to another parent | both entries, its parent id, and a shared lock on each ancestor of the destination | | 4 and more |
| Removal by a purge | a shared lock on each ancestor's name, and the link count, which then blocks every change of the file | entry | 2 to 4 |

A rename updates its inode's change time itself if both are on one set, or if the inode is a file in the source's slot that the client has just created, or has looked up for a parallel commit.
Otherwise another request does so, after the commit.

The destination's leader prepares the link of a replaced file itself. It orders the renames onto one name, so it knows
which inode each will replace. It prepares up to 512 such links at once, and then commits those renames in order.

## File content

Content is stored in chunks of 1 MiB. The first is stored with the inode, so a write to it is one commit. A write to later chunks takes three:

1. The inode's set reserves the chunks. The write is now *open*, under the inode's *data epoch*.
2. The chunks' sets store the bytes.
3. The inode's set publishes them, and raises the size.

**Fences.** A truncation, an append, an expired lock or a timeout (10 s, and 0.25 s for each chunk) *fences* the open writes. It raises
the epoch and discards their bytes beyond the size. A truncation thus hides old bytes at once, and the leader frees them afterwards.
The writer repeats only what was discarded or refused. A fence reaches the chunks within about 2 s, or earlier with a reader.

A request that would raise the size over another open write also fences it, if that write may have timed out. That is so after
80% of its client's `request_timeout`, and after a change of leader. A write fails with `ETIMEDOUT` once four fenced attempts
have each taken over half of that timeout.

**Appends.** The inode's leader batches the appends beyond the first chunk, and writes their chunks itself, so no client can delay a batch.
For an append of over 1 MiB, it grants the client an epoch, and the client writes the chunks. If that client stalls, other writers proceed after 2 to 8 s.
After 10 s of silence, the leader cancels the append and frees its chunks.
Buffered writes keep one epoch while further chunks follow, and repeatedly publish the saved prefix of whole writes.

Appends, holes and other writes to one file queue at its leader, so that they do not fence one another. A request waits there for at most 2.5 s, and is then sent again.
An `fallocate` that extends the file, or a write or truncation under a page lease, instead cancels a running append, which starts again.

**Holes.** A file's *block map* records which 4 KiB blocks hold data, for `st_blocks`, `SEEK_DATA` and `SEEK_HOLE`. It is stored in the inode's slot.
A block enters the map before its data can be read, and leaves it after the data is gone.

**Reads.** A read is one request to the leader, or none under a [read lease](../../docs/caching.md). From 256 KiB on, the leader answers with the ids of the chunk's
blobs, and the client fetches them from a random member. Blobs are immutable and their ids are never reused, so a
lagging member has either the right bytes or none. The leader then repeats the read. A silent member delays the
reads in flight by 0.5 to 3 s, and is then left out until it answers a probe.

**Pacing.** A small commit waits behind the chunks that precede it in the log. So while a set gets more small changes than chunks, it asks the
writers of files beyond 8 MiB to keep fewer chunks in flight. A paced session still writes at least 20 MiB/s.

**Garbage.** A chunk with 128 extents is rewritten as one. An unlinked file is [freed](space.md#when-space-returns) once no client can have it open.
A leader checks that the files of recently written chunks still exist. It also sweeps all its chunks after its election and after it acquires slots.

## Moving slots

1. The source logs the move, and from then on logs the key of every change to those slots.
2. It copies the records and then the changes, while it serves. The destination logs each batch with its progress, so
   either side can fail and resume. Changes that the copy already contained are skipped.
   The destination first removes any earlier copy of the slots, and starts again if the source is revived.
3. Once a batch has caught up with the changes, the copy is [verified](#before-data-is-destroyed), and at most 128 KiB of new changes remain, the source logs the handoff and stops serving.
   The destination accepts those even when it is full, and takes ownership with the last batch. Until the handoff, the move can be [cancelled](configuration-store.md#cancelled-moves).
4. Once every voter of the destination has the last batch, the configuration records the new owner, and the source removes its copy.

A busy source sleeps after each batch for as long as it took. So that a move ends at any write rate, a source that is behind enlarges its batches,
and slows the changes of the moving slots. A large write then waits for the next batch, or about 1 s if none comes.

A block that no member can supply moves as damaged, and still reads as `EIO`.

## Before data is destroyed

A faulty index can omit records without an error. So no data is destroyed because of one read of one replica's index.
The result must first match a second replica's, or a counter that the writes have kept.

| Step | What must match | If it does not |
|---|---|---|
| A move's handoff and purge | The checksum of the imported records, and that of the slots on two replicas of the source | The move is cancelled and repeated, and the status warns. After the handoff, only the copy is repeated |
| A widening | The number of copied entries and the count in the directory's inode; each scanned entry and its lookup | The directory stays narrow, and the next attempt follows after 5 s. The members compare their states |
| `rmdir` of a wide directory, the abort of an undecided transaction, the removal of chunks without an inode | The absence of the records on two replicas | The request is repeated |
| Freeing a part of a segment | The sizes of its extent records and its count of live bytes | The segment is kept and checked again each minute, and the status warns |
| Freeing a segment without a usage record | A scan and a lookup, at the start | The member counts as damaged and is rebuilt |
| A rebuild | The keys in the source's scan, and a checksum that its writes have kept | The rebuild logs its failure, and is repeated from the next source |
| Removing a replaced member | The digests of the new member and of a majority | See [replication](../../docs/replication.md) |

While a source lacks a member and another is a rebuilt copy that neither the checksum of keys nor a comparison has verified, its moves wait.
A member whose state differs from the majority's is taken out of service and replaced.
The listing of a narrow directory gives `EIO` if it finds fewer names than its inode counts. That of a wide one is not checked.
