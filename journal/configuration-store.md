# The configuration store

## Problem

Membership and layout changes need one total order, must reach 1,000 servers within a second, and must not be
needed for file I/O. The store can also be lost or restored from an old backup, and neither may cost data.

## Where the configuration lives

| Option | Assessment |
|---|---|
| etcd | Not built. A second program, credential scheme and set of rejoin rules, outside the simulator |
| Gossip between servers | Not built. No total order, so two concurrent changes can both win |
| A second state machine on the sets' Raft core | Chosen. The state machine is about 100 lines, and the simulator runs it |

The log carries changes, but each change rewrites the whole configuration under one key. That is 62 KiB at 400
servers and 158 KiB at 1,000 (the size of a backup, before any growth). It makes the stored state, the backup
and the restore one format. Changes are few because they are batched: starting 1,000 servers took 108 versions,
and the moves of a growth step from 333 to 346 empty sets were recorded and finished in 5 versions.

## How changes reach the servers

With heartbeat replies alone, a change would take up to the heartbeat interval of 1 s, and shortening that costs
CPU on every idle server. Calling each server would make a new leader open 1,000 TLS connections. The leader
instead pushes one delta over the connection that each server's heartbeats already use, and the next heartbeat
repairs a lost push. Registrations do not change the layout, so they cause no push.

Measured on one machine with 32 cores, shared with other work (load average 40 to 60), with
`shoal cluster up --servers N`. Propagation is from the leader's log line for a change to the modification time
of each server's `local-state` file, for three changes.

| | 400 servers | 1,000 servers |
|---|---|---|
| Until the volume serves | 5.6 s | 14.6 s |
| Idle CPU of the three configuration servers | 0.05 cores | 0.13 cores |
| Idle CPU of all storage servers, Raft included | 0.70 cores | 1.40 cores |
| Propagation, p99 | 65, 40, 32 ms | 202, 398, 431 ms |
| Propagation, slowest server | 69 ms | 443 ms |
| `shoal status` | 46 ms | 66 ms |
| Elections in sets | one a set | one a set |
| Elections in the store | 1 | 2 |

[scale.md](scale.md) follows up the store's second election at 1,000 servers.

## Erasing a disk

The obvious rule, that a server which the configuration does not list erases itself, destroys the volume when
the store comes back empty or old. A server erases only on positive evidence: its set's log has removed it, or
the store, for the same volume id, has recorded that the set was removed or committed a membership without it.

## Restore

Adding a fixed gap to the backup's version reuses versions when one backup is restored twice, and taking the
version from the wall clock lets a clock decide safety. The store instead asks all sets first, then starts the
next multiple of 2^32 above everything that it saw. The cost is that a restore waits for every set to have a
leader. File I/O continues meanwhile.

A source deletes its copy when the layout shows the new owner. For a move that was handed off but not finished,
the restored layout therefore names the source, although the source's own record names the destination.

One case is not handled: a move order of the former store that reaches its source only after the restored store
has asked that source. The former store must have stopped before the restore.

## Mistakes in the first version

- A new leader knows no heartbeats, so for up to a second it would have refused to add live servers and reported
  healthy sets as unavailable. It now holds administrative requests until all servers have reported, or for 2.5 s.
- If a replacement died, or an empty disk was swapped back for the original, a set without a further spare could
  never converge, although its former member was back and still a voter. Such a member is now reinstated.
- The first test of pausing saw the rebalance finish while paused. The rate limit then applied only between batches of
  1 MiB, and each of the test's moves fitted in one, so they had ended before the pause.
