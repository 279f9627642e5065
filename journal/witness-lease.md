# A leader needs a witness of its incarnation

## Problem

Two members that `revive-set --lost` has revoked are still a majority of their former group. In `isolated-former-members-confirm-writes` they returned
while the store and the revived set were down, and confirmed a file that was lost. The volume incarnation alone does not help: they and an old client share the old one.

## Options

| Option | Verdict |
|---|---|
| Every leader needs the store | Breaks P6 for every set |
| A degraded leader needs the store | One failed server during an outage of the store would stop a set in a volume of any size |
| A degraded leader needs any other set | Two revoked pairs, as after the loss of two racks, would confirm each other |
| A degraded leader needs the store or a complete set | Chosen. A complete set is no former group, so every recovery has fenced it |

## Cost

The store's confirmation rides on the heartbeat replies, which every member gets, so a new leader needs no round trip. A request costs two comparisons of times.
While the store is down, each leader sends one request every 5 s to its last witness, and at most 16 a second while it has none, whatever the number of sets.

`TwoRestartedProcessesContinueWithoutTheThird` read from two members of the only set without a store. Those members have the same inputs as the revoked ones above.
It now requires that they elect a leader without the store, and reads once the store runs.

A term of 25 s outlasts a restart or failover of the store. The recovery waits it out only if the revival named silent members. A confirmation is kept in memory,
so a disk that returns later has none, and the running members were too few to elect a leader. That saves 28 s in the common case of erased disks.

`revival-beside-running-members` at first passed without that wait: its partition was one-way, so the store's push revoked the members. It now fails 5 of 5 seeds without it.
