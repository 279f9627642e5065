# Configuration store: specification

The rules and limits of release 0.4.0, case by case. [The manual](../../docs/replication.md) has the overview.

Three or five `shoal config-server` processes form one Raft group. It holds the cluster's membership and the
versioned volume layout, and nothing per file or directory. Its leader runs the controller. Clients never
contact it: file I/O, server restarts and new mounts work while it is down. Only membership changes and the
recording of moves wait for it.

## Records

| Record | Content |
|---|---|
| Server | Name, address, failure domain, capacity, the member id of its current disk, whether it was added or removed |
| Set | Desired members, departing members, weight, whether it is initialized or draining, its last revival |
| Layout | The owner and epoch of each slot interval, and the addresses of each set |
| Move | Epoch, slots, source and destination. A set is the source of at most one |
| Volume | Random id, volume options, rebalance pause and rate limit |
| High-water marks | A lower bound on what each member's disk holds, logged every 10 s; see [replication](../../docs/replication.md) |

Every change is one compare-and-swap on the configuration version, checked when its log entry is applied. A
request with `expected_version` fails if the version differs, so exactly one of several concurrent requests
wins. A request without it is planned again on the newer version. The last 256 request ids are kept, so a
repeated request takes effect once and returns the same plan. Heartbeats need a server credential, all other requests an administrator's.

## Servers

| State | Meaning |
|---|---|
| Registered | Sends heartbeats, but has not been added. Forgotten after `replacement_delay` of silence |
| Spare | Added, with an empty disk. Replaces lost members |
| Member | One of the three desired members of a set |
| Departing | Being replaced. It erases its data, and gets a new member id, once its set has committed its removal and a running member confirms that |
| Removed | Withdrawn by `remove-server`, and still running. Added again only by name. Forgotten after 5 s of silence |

Names, addresses and failure domains are 1 to 255 printable ASCII characters without spaces. A heartbeat is
refused if a live server at another address has the name, or if the data directory belongs to another server or volume.
The status shows each refusal.

Each server sends one heartbeat a second, and another when its role changes. The reply carries its assignment
and any layout records that it lacks. When the layout changes, the leader also pushes the delta once over each
server's heartbeat connection. The server keeps the layout and its assignment in the checksummed file
`local-state`; if that is damaged, the server fetches them again.

## Members of the store

The store's own members are recorded in its Raft log, not in the configuration or in a backup.
[Three commands](../../docs/administration.md#add-remove-or-move-configuration-servers) change them, in the same
[steps](replication.md#identity-and-membership) as a set's. A removed server erases its replica, names the last members to any
node that asks, and can be added again. No new store forms with it until its data directory is emptied. A server that was down
at its removal keeps its data until it reaches a member that it knows.

If every server in an outdated `config_servers` starts with an emptied data directory, they form a second store without a volume.
`shoal status` names a member that is in such a store. Stop that store's other servers, correct the member's `config_servers`,
and start it with an empty data directory.

### Finding the store

Each heartbeat reply has the members, which a storage server saves in `local-state`. A server that has lost the leader asks those, its `config_servers`,
and every 10 s two random storage servers. The leader also calls each registered server that is silent.
A server that has had no reply for 2 s sends its heartbeats through another member of the store or of its set, and the status warns.

A server therefore finds the store after all members have moved in its absence, even with an empty disk or at a new address, but
not with both. It prefers the store that has its volume to any other. The administration commands search in the same way, from
`config_servers` and `servers` in `admin.toml`.

## What the controller does

| Event | Action |
|---|---|
| Servers are added | Forms as many sets as possible with three different failure domains. The rest become spares |
| A new set elects a leader | Initializes it, records that, and only then plans moves to it |
| A member is silent for `replacement_delay`, and its set's leader does not hear it either | Replaces it with a spare |
| A member lacks committed entries and stores nothing for `replacement_delay`, as with a hung disk or a failed link to its leader | Replaces it with a spare. The time counts from its last restart, or the set's last change of leader |
| A member returns with an empty disk | Replaces it at once, by preference with the same server |
| A set has no leader | Nothing: its members may return, and nothing else has its data. Only an administrator [revives it](../../docs/recovery.md#revive-a-set-that-has-lost-two-disks) |
| A set is rebuilding a member | Pauses the moves from and to that set |
| A draining set has no slots | Asks the set to confirm that, or all other sets if it has no leader, then removes it. Its servers become spares |

A spare needs available space for the set's stored bytes. One with less capacity than the set needs 8/7 of the space in use on
the fullest member's disk. The status warns of a set for which every spare is too small.
Among the others, a spare is chosen by, in order: a failure domain that the set does not use, at least the set's capacity, and smallest
capacity. One in another member's domain is taken only by `replace-server --spare`, by a revival, or for a set that already shares a domain.
While another member's copy is pending, the domains of the departing voters count as used. A member's new disk goes to another set only if its own set cannot use it.

A spare takes the index of the member that it replaces. When its copy ends, the set's leader removes the voter at that index, unless another departing voter is down.
A departing voter is reinstated if a member is lost, its domain is unused, and it is added. `add-servers NAME` adds a removed server that is still departing.

A server is reported dead after 5 s of silence, which cannot be configured. A new configuration leader counts `replacement_delay` from its election.

## Rebalance

A set's weight is the capacity of its smallest member. A capacity within 2% of a weight in use gets that
weight, and a weight changes only when the capacity differs from it by more than 4%, so noise moves nothing.
Each set's target is its share of the 65,536 slots, to within one slot. Moves go only from sets above their target to sets below it, except to [even out bytes](#even-bytes).

1. The controller records moves, at most one for each source and two for each destination, in one version. That version is their epoch. An added set first waits for its [connection window](wire-protocol.md#connections).
2. It polls each source until the destination owns the slots, and each of its voters has them.
3. It records the new owners of all finished moves in one version. The source then deletes its copy.

No move starts towards a degraded set. If a member of the destination fails during a move, that set serves the slots, and the source keeps its copy
and starts no other move until the member is restarted or replaced. A revival of the destination then gets the slots again. The status names the set in both cases.
A drain of that set waits too, and `drain-set` refuses to start one.

Pausing stops a move's copying, and so do 3 s without an order from the controller. The rate limit is divided equally among the
recorded moves. It does not apply to the changes made during a copy, so a move finishes at any write rate.
Once the change log has one change for each 8 KiB of the source's capacity, the source ignores the limit, and cancels the move if it is paused.

### Cancelled moves

A move is shortened to the estimated space of its destination. Before its handoff, it is cancelled if the destination refuses a batch
for lack of space, if its copy fails the [verification](architecture.md#before-data-is-destroyed),
or if its batches fail for `replacement_delay`. The source keeps the slots, and the destination discards its copy
as soon as it can. The next move to that set has half as many slots, and starts after 2 s, doubling up to 5 min.
A move whose source has been revived meanwhile is cancelled only once its destination has answered that it does not own the slots.
A move whose source has no leader waits for it. Meanwhile, its destination can give and receive other slots.
If that set has taken over, the store's heartbeat replies redirect the slots to it.

A set that is too full for its share of the slots first gives some of its own to an emptier destination, and gets lighter ones instead.
Without such a destination, the rebalance waits for new servers or removed files.

### Even bytes

Slot counts even out the requests. Bytes follow them only in a large volume, because a narrow directory keeps up to
2,048 files in one slot. So the controller asks the sets for the bytes in each slot when a rebalance starts, and
chooses which slots a move takes: light ones, and up to 16 heavy ones. It keeps these figures only in memory. Moves wait
at most 3 s for them.

Growth cannot fill an old set that has too little. The controller therefore also levels the sets between rebalances:

| | |
|---|---|
| Starts when | A set has been more than 4%, and more than 4 MiB, from its share for 30 s. Each leveling doubles that time, up to 1 h, until the configuration leader changes |
| Skips | A degraded set |
| Moves | Heavy slots from fuller to emptier sets, and as many light slots back |
| Ends when | Every set is within 3%, no heavy slot brings two sets closer, or after 8 rounds |
| Limit | From 8,192 intervals in the layout on, bytes are ignored |

Pausing the rebalance and its rate limit apply to these moves too. A slot is never split, so a set with a slot of more than
about 5% of its share can stay that far from even.

## Refusals

| Request | Refused when |
|---|---|
| Create the volume | It exists; no set can be formed; a live server holds another volume's data |
| Add servers | A named server is unknown, silent, or not empty |
| Drain a set | It is the last one; another set lacks usable space for its share of the content and the index; a slot fits no other set, as far as the measurement shows; a move to it waits for a member that is down |
| Replace or remove a member | The set has no leader, or no working majority without it; there is no spare, or it is too small |
| Check a stop | A set or the store would be left without a working majority |

These checks use the last heartbeats, which are up to a second old. That suffices for a replacement, because a set adds
the new member before it removes the old one. `shoal safe-to-stop` also asks the members themselves. A new leader holds administrative requests
until every server has reported to it, for at most 2.5 s.

## A store that went back in time

If all its disks are put back from snapshots, the store can elect a leader that has forgotten changes. It detects that from a storage server with:

- a layout, an assignment or a move with a later version than its own;
- a set that it does not know;
- another *instance id* for a set. That id is derived from the set's initial disks.

The store then changes nothing and sends no assignments, so no server is replaced or erased. Clients keep working. `shoal status` is
`degraded` and names the server. [Restore the store](../../docs/recovery.md#back-up-and-restore-the-configuration-store); a backup taken in this state is enough.

## Backup and restore

A backup is the whole configuration with a format version and a checksum. It can be restored only into a store
without a volume. An old backup is enough, because each set's own log is the authority on its members and slots:

1. The restored store publishes no layout and orders no erasure. It refuses changes, and `safe-to-stop` for storage servers.
2. It fetches the latest layout that a running server has, and records the members that the heartbeats report. A server
   that this layout shows to have left its set is ignored, even if it leads.
3. It chooses a version in the next multiple of 2^32 above every version and epoch that it has seen, so none is reused.
   Every set logs that it refuses move orders of earlier versions.
4. It asks every set what it owns and which move it is running, and commits the result. Running moves, replacements of
   members and revivals stay in force. A move that had not started is planned again. If a set is fenced or newly revived, a [recovery](../../docs/recovery.md#recovery) starts.

Step 3 waits until every set has a leader. Meanwhile the store tells the members each other's present addresses, and accepts
`revive-set`, the addition of spares, and `drain-set` of a set without slots and without a leader. Restore only once the former store has stopped for good. Spares added
after the backup come back as registered servers, and drains and rebalance settings as they were in the backup.
