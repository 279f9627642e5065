# Short leases, missing names and directory times

## Problem

Most of a mount's requests repeated what it had just learned. `rsync -a` made 9.4 lookups for each file. Every set also reported
each busy wide directory to its home 2.5 times a second, and each publishing mount read that directory's times there.

## Short leases

| Option | Result |
|---|---|
| A read lease with each create | A logged mark for each file, its removal, and a recall by its own holder's rename. Rejected on paper |
| The mount answers the lookups of a rename by itself, and the rename verifies them | A `stat` sends the same LOOKUP, so it needs the caller's system call. Rejected on paper |
| Unlogged for 80 ms, and a new leader waits that out | Built first. `killed-leader` allows 200 ms, and 13 of 16 seeds failed, with up to 249 ms |
| Unlogged, inside the leader's own lease (chosen) | No wait after a crash. The term varies from 30 to 130 ms. A leader that steps down must keep the promise itself, or recall first |

This is a second mechanism beside the read leases. It shares their recall message and hooks, but not their marks, sessions or proxies:
a mark costs more than the two or three reads that such a lease saves.

Without a mark, the state machine cannot refuse a change whose recall was missed. So every conflict must follow from the request
alone. An unlink does not name its inode, and the name may refer to another one when it is applied. A file is therefore leased only
together with its one name. A directory's rename can raise its change time without naming it, so that lease is recalled before the reply.

Requests for each of 200 files, from `shoal counters` on 9 servers, one run of each at load 60 on 32 cores. The second column also has
the lease proxies and the kernel's timeouts, which remove requests for the path, but none for a new file.

| Program | 0.2.1 | With short leases | Lookups and attribute reads, before and after |
|---|--:|--:|---|
| Publish | 6.39 | 3.36 | 3.35, 0.33 |
| `rsync -a` | 18.70 | 6.99 | 12.33, 0.65 |
| `chmod -R` | 4.53 | 2.65 | 3.38, 1.49 |
| `cp -a` | 7.42 | 4.91 | 3.02, 0.47 |
| `tar x` | 8.52 | 6.34 | 2.60, 0.47 |
| `git checkout` | 5.88 | 2.39 | 3.70, 0.19 |
| `rm -rf` | 2.92 | 2.89 | 1.52, 1.42 |

The roofline is one request for each change: 3, 6, 1, 4, 5, 2 and 1. Going below it needs changes that return before they are durable.
On loopback at that load, the times did not fall.

A task (`mkdir`, three publishes, rename, `rm -rf`) went from 57 to 45 requests, and to 37 with a short lease on its directory's new name.

A wrong guess: answering every subdirectory's name from short leases. The kernel caches a name only under a read lease, so the LOOKUPs
of a `git clone` rose from 5,258 to 14,451. After 16 such answers, the client now asks for a read lease. In a run with that rule at load 110,
`git checkout` needed 3.05 server requests a file and `rm -rf` 3.08. The other rows changed by 0.12 at most.

A missing name gets no short lease on its own: a poller would make each publisher wait for a recall.

## Missing names

A narrow directory's version rises with every change, so a client keeps whole listings by version and never invalidates them. Any
lease on the directory's attributes shows whether one is current. An own change returns both versions, and the client applies it.

A leased missing name uses its entry's mark. An insertion conflicts with that mark only if the name is missing. Otherwise every
`mkdir -p` of the library would recall the ancestors' names from all clients.

## Times of a wide directory

Arithmetic for 333 sets, 12,000 mounts at 0.05 tasks a second, and a directory with 15% of the tasks. The median set gets about 11
requests a second.

| Option | Requests a second |
|---|---|
| Reports every 400 ms, and each permission check reads the times | About 180 at the home |
| Each read polls all sets, at most every 400 ms | Up to 830 from the home, and up to 333 for each task in a less busy directory |
| A busy directory's time is the present time | None, but it advances after the last change, which `tar` reports as an error. Rejected |
| A set reports once and then defers; a read polls the deferring sets; a permission check is no read (chosen) | 2.8 at the home. With constant `stat` calls, at most two for each change |

A deferred change can be 2 minutes old, so each set stores the time of its last one. The first version still lost it when the set
was drained and removed, which `deferred-directory-times` showed. A set's last move now waits for its reports.

A review found two more ways to miss the limit of 1 s. Each scenario failed on 6 of 6 seeds.

- `failover-of-deferring-set`: the home waited only 200 ms for a poll, so a read during a failover lacked a change that was 30 s old. It now
  waits 1.5 s. All directories share that deadline while a set is unreachable. A read of the times so waits for the failover of any deferring set.
- `home-failover-during-deferral`: a directory that was quiet for 1 s got a lease without a lifetime, which the home recalled after 400 ms if a set
  still deferred. A failover lost that recall, and a proxy served the old times until its next renewal. Such a lease now has the lifetime of a busy directory's.

A run of 1,000 mounts on 400 servers had the polls, but permission checks still read the times. At 23,000 tasks a second, that cost
16,000 reads, 20,000 polls and 13,000 reports. With checks told apart, 16 slow mounts on 24 servers needed 0.04 of all three for each task.

## Other requests

- A narrow directory with many slow writers stayed on one set until it had 2,048 files. It now widens once its writers have taken one
  turn for each set, when they have cost about as much as a widening does.
- In that run, 7,500 renames across sets a second caused 25,000 resolutions. The clients' own are 15,000. The rest came from
  collecting decisions every second, which with 133 sets left about one in each request. A round now waits for 16 for each set, or up to
  5 minutes. The gain was not measured at that size.
- Idle mounts pinged a set every 30 s to stay listed. A leader now lists a mount while its connection is open.
