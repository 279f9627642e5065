# When a replica may be erased

Two stopped servers of different sets were started on each other's data directories, and both replicas were gone within 0.6 s.
No single step was wrong. The store saw each name with a new disk, and replaced the member at once. Each set then committed a
membership without the old disk, and a removed disk erases itself. Nothing bound a directory to a name. For the same reason a
renamed server was registered twice, and `safe-to-stop` counted its disk as running under the old name.

## Every path that destroys a replica's data

| Path | Precondition | Change |
|---|---|---|
| A storage or configuration server erases itself on a removal notice | A member has applied a membership without it, and it knows no later one. A majority of the new members holds every earlier entry. A revoked or diverged member ignores the notice | None |
| The store orders a former member to erase | Same volume id. The set has a live leader, whose committed membership is the store's and omits the disk. The disk has seen no later membership, and has not diverged | The store's record alone used to suffice. A store that had gone back in time erased a newer member, and a set that had since lost its disks lost its last old copy too |
| The store orders a member of a removed set to erase | Same volume id, and not diverged. The set confirmed that it owns no slot, or a restore found another running owner for every slot | Diverged members are exempt |
| A rebuild installs a checkpoint | The checkpoint is complete and durable, and is beyond the commit index. The log does not hold its entry. The replica is in service | The last condition |
| A rebuild discards the old state for lack of space | The leader has committed an entry beyond this log's end. An order that arrived after the failure lists a majority of available members that have applied it, or `max_discard_delay` has passed and the leader has | Only the first condition existed |
| A generation with a damaged index is deleted | The replica has been caught up; or the disk is full and a peer has begun to send a checkpoint | A full disk used to suffice |
| A follower truncates its log | The entries conflict with the leader's and are not committed | None |
| The source of a move deletes its slots | The destination has logged its ownership, and the layout shows it | None |

## Binding a directory to its node

| Option | Verdict |
|---|---|
| Only the store checks name against member id | Kept as a second check. It comes after the format upgrade, and not at all while the store is down |
| Take the name from the directory | Swapped directories would swap two addresses, and the configuration files would be wrong from then on |
| Rename the member in the store | A rename cannot be told from a swap |
| A field in the superblock | Storage would have to know about nodes, and to keep the field when it erases |
| **A file `owner`, checked before anything is written** | Chosen |

Older directories have no such file. The group id gives the kind, since the store's is random and a set's is small. The name is
in the last assignment or in the founding membership. Two of three configuration servers have neither, only the index, and
opening that writes files. They ask their peers for up to 10 s. Without an answer they start, and record no owner: a guess would
refuse the real owner later. That case erases nothing, because the store replaces only empty disks.

The cluster is harder, since a node's settings hold no cluster id. The authority is no such id, because replacing it is the
documented answer to a leaked credential. So every start asks the store for its id, and a majority with another id is a refusal.
A server must also start while the store is down. It does, unless both its authority and all its configuration addresses are new,
or an older directory is at a new address.

## Discarding on a full disk

A follower of a full set that paused for 3 s needed a rebuild, because a full disk retained no log. It then discarded its state
before it wrote one byte, because the disk counted as full, even if only `capacity` said so. The log is now retained, and a rebuild
may use the reserve down to the point where log retention ends. The copy of a full replica needs that.

A discard can still be necessary. While the third member is down, it would leave one copy of everything, so it waits.

| Option, with the third member down | Verdict |
|---|---|
| Discard at once | One reboot beside one lagging member leaves one copy for a whole rebuild |
| Never discard | The set commits nothing, so it cannot add a spare either, and stays unavailable for good |
| **Wait 10 minutes, then discard** | Chosen. The leader has every acknowledged entry, and this is the only way to a second copy of the newest ones |
| Keep the blobs that the checkpoint also has, and transfer only the rest | Better than all of these, and not built: generations share no segments |
