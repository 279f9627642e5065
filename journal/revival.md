# Reviving a set from its last disk

A set that had lost two disks stayed down, and since names hash over all sets, so did most directories. The third disk
usually holds everything, but Raft cannot know that. So continuing from it must be an administrator's explicit decision.
The options below were compared by reasoning; only the chosen ones were built.

## Which members continue

| Option | Verdict |
|---|---|
| The survivor alone, and spares join as usual | Serves at once, but confirms writes with one copy for the whole rebuild, which breaks P1 silently. It also passes through two voters, where one damaged disk has lost committed entries ([raft.md](raft.md#what-the-tests-found)) |
| **The survivor and two empty spares, all voters** | Nothing commits until a spare is rebuilt, so every promise holds from the first new write. The price is the rebuild's duration as further downtime |

## How the membership changes

Writing a membership entry straight into the survivor's log would forge a term that no election has given. Instead the
new membership is put in force in memory, the survivor wins an ordinary election with it, and the first entry of its term
logs it. The configuration store repeats the order until the set has converged, so a power loss at any step needs no
recovery code.

## Keeping the former members out

| Option | Verdict |
|---|---|
| A jump in the term | Insufficient: former members adopt the term from a reply, elect one of their own in the next, and overwrite the survivor |
| The ordinary removal notice | Its recipient erases its disk at once, while the survivor is still the only copy |
| **The survivor saves their ids and answers only "revoked"; the store says the same** | They fall silent, and are erased after the first commit |

The spares need no such list, because the former members do not know their ids.

Two former members that reach neither the survivor nor the store cannot tell their situation from a power loss after which
only two members return and the store is down, in which they must serve. No protocol closes that gap, so the command makes
the administrator name each silent member.

## The configuration store

A restore already reconciles an old backup with the sets. What was missing was a backup, if none had been taken. The
survivor now exports its own. It applies its unapplied log entries to a copy first: after a power loss a member without
a leader applies nothing, and its applied state can be empty.

## Not solved

A survivor that lagged rolls its set back alone. Names in other sets can dangle, and a rename between sets can be half done.

At first the id counter was rolled back too, and a new file could have inherited a lost one's chunks on other sets. Each
command now carries the group's revival version, and the first with a new one advances the counter by 2^32.
