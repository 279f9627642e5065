# Changing the members of the configuration store

## Problem

The members were fixed when the store formed. A changed `config_servers` had no effect and gave no message. A storage server
also dropped a redirect to a leader outside its own list. That leader then heard no heartbeats, and `shoal status` reported
every healthy set as unavailable. Moving one configuration server needed a restore and an edit on every storage host.

## Where the members are recorded

| Option | Verdict |
|---|---|
| The leader follows its own `config_servers` | Rejected. Members with different files would undo each other's changes at each election |
| A record in the configuration | Rejected. A backup would carry addresses that a restore must ignore, and the log's membership would be a second copy |
| **The desired members in the Raft log** | Chosen. The sets already converge to such a list, with a learner first and a swap of voters |

A request has the whole new list and the version that it replaces. It is therefore idempotent, and the command repeats it
as its poll. A new leader whose log lacks the change starts it again.

## How a node finds a store that has moved

| Option | Verdict |
|---|---|
| Versioned lists, passed between servers | Rejected. Log positions order the lists of one store, but not those of a restored one |
| The list in the layout | Rejected. Clients need none, and a server with an empty disk has no layout |
| **Every list is a hint, and only a leader's reply is saved** | Chosen. No lists are compared. The volume id tells the store from others |
| Try the addresses in turn | Replaced. Each silent address costs 2 s, and a new leader waits only 2.5 s before it reports servers as down |

The first design had only the question to peers. It misses the usual repair: a server that starts with an empty disk
and an outdated `config_servers` knows no peer. So the leader also calls each registered server that is silent. That in
turn misses a server at a new address, so both remain. Each has a scenario.

## Removed servers

A removed member erases its replica, as a replaced disk always did. Three removed servers that keep running would then be
three empty disks with one list, and would form a second, empty store at the addresses in every host's file.

| Option | Verdict |
|---|---|
| Exit, and keep the data | Rejected. A disk cannot tell its own replacement from the removal of its address, and must rejoin after the former |
| **Save the last members before erasing, and never form a store after that** | Chosen. The server also directs those who ask it to the members |

Reinstalled hosts can still form an empty store there. A node therefore goes on searching while its store has no volume.
It cannot ignore such a store, because a restore needs the heartbeats.

That rule first covered only the server that bootstraps. A removed server still answered another's probe as an empty disk. So a
member with a wiped disk, whose list had only removed peers, formed a second store with them (simulator seed 750203).

| Option | Verdict |
|---|---|
| Probe the members that the removed servers name | Rejected. They may be down or have moved again, so their silence proves nothing |
| Wait for a leader's heartbeat before bootstrapping | Rejected. In that seed the store had no leader for 5 s |
| **A removed server refuses the probe** | Chosen. One such server in the list is enough. The probes go on, so a restore proceeds once it is emptied |
| A member of a store without a volume erases itself when another store's leader calls | Not built. Both leaders list its address, and would compete for each new disk |

If every listed disk is emptied, nothing tells the case from a restore. The real store's status then names the member that it has lost.

## The status

Following every redirect fixes the reported case. A firewall between the storage servers and one configuration server gives
the same false status. So `shoal status` asks the silent members of each set that the store considers unavailable. A set
whose leader answers is `degraded`, not `healthy`, since the store cannot repair it.

## On a local cluster

All three members were moved, and each old one stopped, during `shoal bench publish --duration 25 --clients 4` on 6 servers. This
was one run, on a shared 32-core machine with a load average of 52. There was no error or wrong answer, the longest publish took
28 ms, and fsck was clean.

The moves took 2.7, 2.7 and 0.2 s. One storage server was down throughout, and a new leader holds administrative requests
for 2.5 s in that case. That server then started with an empty disk and only the three old addresses, and had the layout after 1.0 s.
