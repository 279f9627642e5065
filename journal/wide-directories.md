# Widening and removing wide directories

directory-layouts.md has the measurements of narrow against wide, and listings.md those of listings.

## A new hot directory

A directory first widened only at 2,048 entries. At 15,000 publishes a second, one set was overloaded until then, and every
step of the widening queued behind that backlog. Each client then learned of the new layout from a logged refusal, and each
first change on another set sent its own request to the home.

`scripts/scale.sh hot-directory seconds=2 rounds=2`, 12 servers, idle 32-core machine, three clusters of each version in turn.
The p99 in ms, as the median and range of six runs:

| Version | New directory | Already wide |
|---|---|---|
| Widening by size only | 53 (24 to 116) | 20 (13 to 23) |
| Also at 32 waiting sessions; refusals not logged; one attachment request at a time | 34 (13 to 63) | 18 (13 to 25) |
| And insertions held until the freeze | 26 (20 to 68) | 19 (15 to 31) |

The three changes of the second row were not measured separately. The first run on a cluster is the slower one in every
version: 52 to 116 ms in the first row and 29 to 68 ms in the last, against 24 to 59 and 20 to 24 ms for the second run. The
cause was not found. From the first row to the second, `pipeline` went from 70,100 to 73,200 operations a second, and a closed
loop of `mixed` from 39,900 to 44,300, with a p99 of 55 and 39 ms (medians of three). Nothing was measured at 400 servers.

**The trigger.** A rate was rejected on paper. A set serves a few hundred to many thousand publishes a second, depending on the
disk and the network, and one `tar` through a mount would widen every directory of a source tree. The number of waiting
sessions is rate times latency, so it rises just when the set falls behind. Lanes of one session do not count, or a parallel
copy would widen small directories. Removals do not count. The cost: 32 clients that each add one file at the same moment,
which a failover can also bring about, make a small directory wide for good.

**Holding insertions.** Its gain in p99 is within the noise. It was kept for placement: an inode that is created before the
widening stays on the home, and every later lookup and unlink of it needs a second set. Files whose inodes were in the home
slot after 1,000 clients had filled a new directory (busy machine, four runs):

| Version | Files |
|---|---|
| Early trigger | 1,000 to 3,250: each step before the freeze took one round of all clients |
| Insertions held | 750 to 1,031 |
| And the attempt waits for the intent that creates the directory | 31 or 32 |

The second row showed a wrong guess: the first insertions arrive before `mkdir` is resolved, and the attempt took the missing
inode for a removed directory.

## A set that fails during the freeze

| Option | Result |
|---|---|
| Freeze and never abort | The first version. A failed set blocked the directory until it was back |
| Stage the entries, and freeze only for the last changes | Not built. The last changes need the same three serial commits as the whole copy, which under contention has 30 to 200 entries |
| Become wide at once, and let each set copy on first use | Not built. It has no freeze, but every lookup depends on a record of the copied slots, which must move with them |
| Abort, and collect the copies | Not built. The collection must follow slot moves and outlive the directory |
| Abort, and repeat until an attempt finishes (chosen) | The next attempt replaces the copies. Only the removal of the directory has to wait for it |

In the simulator's `stalled-widening`, a change that meets a stalled freeze returns within a second; the timeout is 250 ms.
bounded-steps.md covers a directory that grows large meanwhile.

A delayed copy could bring back a removed entry. Each set pulls its share itself, and installs it only if it has not attached
to the directory, detached or acquired slots since it asked. That is the fence that attaching needs anyway. From the second
attempt on, an installation raises the fence too, and is logged even for an empty share. The first attempt does neither, so
that log entries of version 0.1.0 keep their effect. `fsck` treats an aborted widening like a pending intent.

## Attachments

An attachment that lists its slots would hold up to 100 intervals for each directory and set. Instead, acquiring any slot
invalidates all of a set's attachments, and they are fetched again on demand. Detach times are kept in 4,093 buckets, so
a removed directory leaves no record; a collision only repeats an attach.

`rmdir` takes no lock on the other sets. It holds an intent at the home, which blocks attaching, and detaches the others.
An aborted `rmdir` then needs no cleanup, and no intent spans slots that could move apart.
