# Replication: specification

The rules and limits of release 0.4.0, case by case. [The manual](../../docs/replication.md) has the overview.

Each replica set, and the configuration store, is one Raft group. One process runs one `Replica`
(`src/raft/replica.h`). It does I/O only through the event loop, the transport and the storage engine, so the
simulator runs it unchanged. Only peers with a server credential are answered.

`src/raft/replica_options.h` has the timeouts and sizes. Its durations must be equal on all members of a group.
A group has at most 7 desired members. An entry has at most 31 MiB and 16,383 payloads.

## Writes

A command is acknowledged when a majority has synced it and the leader has applied it. That majority need not include the leader.
The leader waits for its own sync only for a payload of 64 KiB or more, while many of its entries are unsynced, or while its disk is nearly full.

- The proposals of one loop iteration form one batch: one message to each follower and one sync on each member, all in parallel. Batches are pipelined.
- Only the followers that a majority needs get small entries at once. The others get them within about 20 ms, or once an entry has been uncommitted for 4 ms.
- If the previous 100 ms had changes of at least 64 sessions, and at most 8 for each on average, a client's small change starts no batch within 1.5 ms of the last. Any other command takes it along sooner.
- A follower applies once 64 entries are committed or 256 KiB have arrived, and at each heartbeat.
- A *deferred* command starts no sync. It shares the next one, or starts one after 200 ms.
- A command of 64 KiB or more is *bulk*. Bulk commands enter the log through a window of 16 MiB, or 2 MiB while
  small commands are also arriving. Small commands overtake those that wait.
- A command that waits beyond its request's deadline is never appended. Proposals beyond 384 MiB of pending ones fail with `kUnavailable`, which [admission](admission.md) normally prevents.

## Reads and elections

The leader sends a heartbeat every 100 ms, or every 300 ms after 2 s without a new entry. It reads locally while it holds a lease, which lasts one such interval and 30 ms from the sending of
a heartbeat that a majority answered. A follower *promises* to grant no vote for 1.2 times that long after each heartbeat:
156 ms, or 396 ms in an idle group. This assumes that clock rates differ by less than 10%; wall clocks play no part.
Without a lease, a read waits for one heartbeat round. A restarted member keeps the longest promise that it may have forgotten.

| The leader | Its followers campaign |
|---|---|
| Is killed, so that its connections close | When their promises end, plus up to 10 ms. A closed connection proves nothing, so they never campaign earlier |
| Is silent: paused, cut off or without power | After the election timeout of 300 ms, or 600 ms in an idle group, plus up to 100 ms |

Signs of overload, such as late timers or a replaced leader that turns out to be alive, add up to 3.2 s to the election timeout. The addition halves every 10 s.

Heartbeats and votes have their own connection, and heartbeats never wait for a disk. A campaign starts with a
pre-vote, so a member that was cut off cannot depose a leader. A client that has lost the leader sends every member a probe,
which the member answers as soon as it leads.

A leader steps down if no majority answers for 1 s, which also limits the round trip within a majority. It also steps down after about 5 s if its entries are lost on the way to a majority
that answers heartbeats, as with a wrong MTU. So does a leader whose connection has failed on a link that needs over 2 s for a batch of 1 MiB, even if no other member can be elected.

## Handover and placement

To hand over, a leader holds new proposals back, finishes the pending ones, and steps down, which ends its lease. It then orders
a voter that has the whole log to campaign at once. If none has it within the election timeout, the leader resumes. Before a
planned stop or a move for load, it first recalls its clients' [short leases](caching.md#short-leases). Any other handover waits up to 156 ms for their end.

| A leader also hands over | Rule |
|---|---|
| For load | Its event loop has been at least 70% busy for 2 to 6 s, and a less busy follower does a fixed computation at least 15% faster. That covers slower cores, other processes, CPU quotas and stolen time. Each member is tried once in 5 minutes, and a load of reads alone moves no leader. The log line starts with `raft: saturated` |
| For balance | A leader sends every write twice, so the controller evens out the leaders of the hosts. Every 15 s it asks for a handover if a follower's host has at least two leaders fewer. It proposes a server at most once an hour |
| If it is [slow](#slow-members) | The log line starts with `raft: this leader is slow` |

## Slow members

At each heartbeat the leader compares the voters, itself included. A fault that all members share marks none, unless reads hang.

| Cause | A sample is slow if |
|---|---|
| `disk` | The member's longest wait for a sync exceeds 3 times that of the median member, plus 10 ms. Or one disk read of the leader has run for 2 s |
| `network` | The longest round trip on each of its links exceeds 3 times that between the other members, plus 10 ms. The delay of its own event loop is allowed for |
| `cpu` | Its event loop was woken later than 3 times the longest delay of another member's timers, plus 40 ms. Time that the loop spends working does not count |
| `unreachable` | The clients that ask a follower for the leader outnumber the leader's own clients by 2 or more, over 750 ms, and its requests are not [queued](architecture.md#overload). A client is a connection |

A member is *slow* after about 8 such samples, until 20 s after the last. A slow leader hands over to a voter that is not slow, and gets no handover for load or balance for 15 minutes.
A slow follower gets no handover, and small entries go to the other follower first.
[`shoal status`](../../docs/administration.md#read-the-status) and the [metrics](../../docs/metrics.md#the-configuration-leader) name it and the cause.

**Limits.**

- `disk`, `cpu` and `network` need all three members up. Two slow members of one set are not found.
- A leader that sends 32 MiB/s or more is never slow for `network`, since its load explains a queue.
- Delay or loss that only clients see is not found.
- Large reads still use a slow follower.

## Identity and membership

A member id is random and belongs to one data directory. An erased directory is a new member.

| Step | Rule |
|---|---|
| Bootstrapping a set | `bootstrap_group` takes the initial members' ids, so other disks cannot bootstrap it again |
| Bootstrapping the configuration store | The least address bootstraps it, once every listed address answers that its disk belongs to no group and was not removed from one |
| Joining | An empty disk joins the first leader that addresses it by its id |
| Changing | `set_desired_members(version, members)` is logged; each leader follows the greatest version |
| Removal | The leader notifies the member. One that was away learns of it from its pre-vote, while the group has a leader. The configuration leader also notifies a removed disk that answers at a member's address. Its role becomes `REMOVED` |

The leader makes one change at a time: update addresses, add a learner, promote it once it has caught up and has the [digest](#divergence) of a majority, then remove
an old voter, a dead one first. A group of three therefore never has fewer than three voters. While it has four, a quorum is a
majority both of the old three and of the new three, so the two that stay need neither of the others. The leader hands over
before it is removed itself. If it is elected again instead, it serves for 2 s before the next attempt, doubling up to 1 minute.
No step leaves the group without an available majority. A learner campaigns only after the voters have failed to elect a leader for a few seconds, and
hands over as soon as it can.

## Rejoin

Any start may be from an old copy of the disk, which has forgotten votes and acknowledged entries. So neither the votes nor the
acknowledgements of a restarted member count until one of these holds. Elapsed time changes nothing.

| Way back | Condition | Typical case |
|---|---|---|
| Proof | The disk holds all that its host mark names | The process restarted, and the host did not |
| Catch-up | A majority without the member confirms the leader's term after the restart, and the member syncs the leader's log | One reboot |
| Unanimous election | Every voter grants its vote, so all logs have been compared, and no [loss](#lost-entries) forbids it | Power loss everywhere |
| Confirmation | An administrator runs [`shoal confirm-disks`](../../docs/recovery.md#confirm-disks-after-a-reboot) | A reboot while another member is dead |

An election that counts a member without proof, has five or more voters, or runs while one voter replaces another repeats its
vote round, and counts only the processes that answered both.

The *host mark* names the member's last durable entry, and the version of the record with its term and vote. The member writes
it before every message, and a leader also before it counts its own log. It is a mapped file of one page in `/dev/shm/shoal-UID/`,
named after the path of the data directory. If another user owns `shoal-UID`, the directory gets a random suffix.
Each start removes the files whose data directories were deleted, and keeps those that a mount only hides. A server that cannot
create its file, on tmpfs and private to its user, exits with an error.

A disk that runs on another host or path leaves its old mark behind. So each start without proof begins a new *epoch*, which
a majority of the other members saves before the member counts. They refute any mark of an earlier epoch.

A member is *rolled back*, and needs a catch-up or a unanimous election, when:

- its disk lacks something that its host mark names;
- its files have another identity than at the last start, as after a copy;
- the storage engine found the log or the index damaged. The term and the vote are stored apart, and are kept;
- a peer knows a later epoch;
- a peer or the configuration store holds a *high-water mark* (boot count, term, committed index) that its disk does not
  reach. These marks lag by up to 10 s, so they can refute a disk and never prove one.

### Lost entries

A member whose disk is old or damaged saves how far its log may have reached: to its host mark, or without a bound if it has none.
A complete copy has lost nothing. In these cases the group keeps all its data and waits, for another member or a [revival](#revival):

| Refused | If |
|---|---|
| A unanimous election | The members whose lost logs may have been more recent than the candidate's form a quorum |
| A unanimous election | A high-water mark names a committed entry that the candidate lacks |

If that quorum needs [invalid last frames](storage.md#failures), the group waits only for [consent](../../docs/recovery.md#confirm-disks-after-a-reboot) to drop them.
That consent proves no disk, so the election stays unanimous.

### Uncertain elections

An election is *uncertain* if it needs the vote of a confirmed disk, or if a quorum has [invalid last frames](storage.md#failures) or lost logs
that may reach beyond the winner's log. The winner may then lack acknowledged entries. Its first entry records the end of its log, and makes
the set skip 2^32 to 2^33 ids. The membership keeps the last 16 such records, and the configuration store keeps those of a drained set.
A confirmation also raises the member's term by 2^20 plus the tenths of a second since 1970, past the terms that a restored disk has forgotten.

Every reply of a leader names its log position, and other sets log that before anything that depends on it. After an uncertain election, every set compares those
positions with the end of the winner's log. Only a later one of an earlier term [starts a recovery](../bug-lossless-confirmation-starts-recovery.md).

A member whose log has later entries of an earlier term copies them to a file before it is truncated, rebuilt or erased.
[The status warns](../../docs/recovery.md#confirm-disks-after-a-reboot) while that file exists. If the member knows that one was committed, it has also diverged.

**Limits.**

- With one member gone for good and another rolled back or erased, the group stays down until it is revived.
- Restoring a virtual machine together with its memory restores the process and its host mark. That is outside P1. The member counts until a peer or
  the configuration store sends it a later high-water mark of its own, and then [diverges](#divergence). So does a leader whose log lacks the entry
  of another member's mark in the store, unless the set has had a confirmation or a revival.
- A member saves no dropped entries if its set was removed while it had no leader, or revived from a disk that missed the election.
- After a confirmation, the absent member does not know the new epochs until it has reached one of the others.

## Divergence

A member that has diverged gets the role `DIVERGED`. It sends nothing, serves nothing and keeps its data, also after a restart.
[Recovery](../../docs/recovery.md#replace-a-diverged-member) says how to replace it.

| Sign | Who is taken out of service |
|---|---|
| The leader's log conflicts with a committed entry | The member that has committed the entry |
| A running member is behind its own high-water mark | That member |
| A committed command is malformed, or from a later release | The member that does not know it, before it applies it. It returns when a release that knows the command starts |
| State digests differ, and a majority of the voters agrees | The others, also the leader |
| State digests differ, and no majority agrees | Nobody. The group is *disputed*: it logs that, serves nothing, adds and rebuilds no member, and compares again until a majority agrees |

A *digest* covers the whole state at one log index. The members compute it for `shoal fsck`, and when their *write checksums*
differ. Each heartbeat reply carries one, over the keys and values that up to 32,768 of the latest applied entries wrote.
The set is `degraded` from a mismatch until its comparison ends.

A rebuilt member is a copy of its source, so its digest decides no difference between the others until it is verified. The leader compares once all voters
have caught up. The copy is verified if all voters, or a majority without such copies, have its digest.

**Limits.**

- Write checksums are in memory. A difference that neither a [record checksum](../../docs/storage.md#record-checksums) nor a later write shows is found only by `fsck` or a replacement.
- While write checksums differ, a leader serves only if it agrees with a majority. Otherwise the set waits for the digests, which take one scan of the index.

## Revival

[`shoal revive-set`](../../docs/recovery.md#revive-a-set-that-has-lost-two-disks) records the survivor and two spares as the set's members.
The survivor saves the ids of its former peers, whose messages it refuses from then on, and campaigns among the new members.
Its first entry as leader logs them. A former member that the survivor or the configuration store tells so gets the role
`REVOKED`: it sends nothing, and keeps its data until the set has committed again.

## Rebuild and repair

A member that needs entries which the leader no longer has pulls a checkpoint, from a follower if one is up to date.
The checkpoint is the whole state at one index, and is installed atomically. The transfer continues after a lost
connection or a change of leader, and starts again if either process restarts or the source stays silent: for 10 s,
or for as long as the transfer has run if the leader has lost it too. Meanwhile the others keep their logs
beyond the usual size limit.

The checkpoint is written beside the old state, and may exceed the `capacity` setting meanwhile. If the file system fills,
the member discards its old state and starts again. It does so once a majority of the group is available without it and holds
that state. Without such a majority the group commits nothing, so after 10 minutes the leader's copy suffices.
The member first saves the position of its log's end, and goes on voting as if it had that log, so
the discard never costs the group its majority. A full disk under a rebuild does not make the group refuse writes.

A blob whose checksum fails is fetched from the other members in turn. A failed write or a damaged index stops the
replica; it is caught up after its next start.

A comparison logs an entry at which every member keeps a checkpoint, and collects their digests. With `scrub`,
each member also verifies all its blobs.

## Formats

`proto/raft_protocol.proto` defines the messages, the membership entry and the metadata record (version 2, which
only adds fields to version 1).
`proto/raft.proto` defines the status.
