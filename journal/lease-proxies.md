# Lease proxies

## Problem

Every client renewed every record at its owner. With 1,000 mounts on 400 servers, a task that reads one input and publishes one
file cost 10 to 30 requests, and the busiest set got 23 to 143 times the requests of the median set.

## Candidates

Arithmetic for 12,000 clients on 400 or 1,000 servers. Only C was built.

| | Between servers | Load on the root's set | Decision |
|---|---|---|---|
| Direct leases | None | 12,000 clients / 1.6 s = 7,500 requests/s | Replaced for shared records |
| A. Any server is a proxy | A dead proxy must expire within 3 s, so each server renews at each set once a second: 400 × 133 = 53,000/s, or 333,000/s | 400 or 1,000 requests/s | Rejected: at 0.05 tasks/s, that is 89 or 555 requests a task |
| B. Popular directories are copied to every set, and requests carry a version | No renewals. A change is a transaction on all sets | None | Rejected: a cached `stat` has no request that could carry the version, and a set that is down blocks such changes without bound |
| C. A set's leader is the proxy | Its successor answers for it, so terms can be long: at most 133² / 56 s = 316/s, or 1,980/s | 2.4 or 6 requests/s | Chosen. A whole set's outage delays changes by up to 72 s |

## Results

`lease_model` with 12,000 clients and 300 projects. A client changes its project after 10 tasks on average. Path resolution is
simulated. The publish is not: it counts as 5 requests, spread evenly. Each row is one seed.

Proxies were measured over each client's tasks 21 to 30, so their caches are still filling. Direct leases were measured over tasks 3 and 4,
and over tasks 21 to 30 at 20 tasks/s. At 1 and 20 tasks/s their terms had not grown yet, which overstates their cost.

| Servers | Depth | Tasks/s of a client | Direct: requests a task | Busiest / median | Proxies (`c8355c9`): requests a task | Busiest / median |
|--:|--:|--:|--:|--:|--:|--:|
| 12 | 6 | 0.05 | 23.5 | 2.2 | 6.1 | 1.0 |
| 400 | 3 | 1 | 11.0 | 28 | 5.9 | 1.6 |
| 400 | 6 | 0.05 | 26.8 | 27 | 7.1 | 1.4 |
| 400 | 6 | 20 | 8.6 | 7.4 | 5.7 | 1.6 |
| 400 | 20 | 0.05 | 73.8 | 8.2 | 8.2 | 1.3 |
| 400 | 20 | 20 | | | 7.0 | 1.4 |
| 1,000 | 3 | 0.05 | | | 7.5 | 2.6 |
| 1,000 | 6 | 1 | 15.4 | 57 | 6.5 | 3.0 |
| 1,000 | 20 | 0.05 | | | 11.8 | 1.9 |

The floor after a pause is 6: the publish and one renewal. In the last row, 2.9 requests are renewals between sets, which do not
depend on the load, and 2.9 are first reads of projects. The ratios over 2 probably come from the narrow directory of all
projects: its owner serves 300 entries once to each of 333 proxies. We did not count by set and operation to confirm that.

With the owners' prefetch (`30273a3`), 400 servers at depth 20 and 0.05 tasks/s gave 7.3 and 1.4. 1,000 servers at depth 6 and
1 task/s gave 6.1 and 3.1, although lookups at owners fell from 0.22 to 0.04 a task.

When 1,000 clients on 400 servers read the same 200 small files at once, in directories of 10, a file cost 2.4 requests and the
ratio was 3.0. With 60 files, it was 3.3. A set has only 7.5 clients on average, so chance alone makes a proxy twice as busy.

Renaming the directory that all clients use took 4 to 5 ms of simulated time. That excludes CPU time, kernel timeouts and the
announcement of the move.

## Choices

| Question | Choice | Rejected on paper |
|---|---|---|
| An owner stops answering its proxy | The proxy recalls that owner's keys before a renewal would outlast its own lease. A client has one expiry time, and both levels run the same classes | Each renewal lists the owners that are valid, and the client keeps a time for each |
| Which proxies a new owner recalls from | The mark has the greatest set id that may hold it | One log entry for each key and proxy: 665,000 for 5,000 files |
| Handoff and handover | Shared marks stay. The source stops renewing them, and the successor recalls on demand | Draining them, which lets one set that is down stall every move |
| The term of a proxy | 1 s for each set, from 10 to 60 s | Always 60 s, which makes a small volume pay 72 s for an outage |
| Choice of the proxy | The owner of a slot | Rendezvous hashing, which needs its own rule for sets that have no slots |
| Recalls to idle clients | Carried by the next renewal, and acknowledged by the request after it | Pushes, which 12,000 idle clients would answer |
| Sharing by one client | After it has used a directory for 2 s, unless it created it | From the second read, which makes `find` and `rm -r` log a mark for every directory |

## Prefetch

| Change | Gain |
|---|---|
| The proxy sends its leases below a directory with that directory's | A new client walks 20 components in at most 4 requests instead of about 40 |
| The owner sends a narrow directory's shared entries with its permissions | A path of 20 components that the proxy does not know costs at most 24 requests of the client instead of 41 |
| The owner sends a file's attributes and up to 16 KiB of content with its entry | One request to the owner for each proxy and file, instead of three |

## What failed

- Relayed announcements of moves were acknowledged at the directory's home instead of the proxy. Every answer was right, so the
  scenario passed, but each rename of a shared directory took 1 s. A mount test timed out. The scenario now bounds the duration.
- The owner leased a file's attributes with its content, but a read of content does not wait for intents. A prepared link then
  left an outdated link count in the proxy. One of 300 random seeds found it; `link-during-prefetch` now does on every seed tried.
- A handoff still drained shared marks. Only the rule test showed it: without `RecallMovedLeases` nothing failed.
- A lookup returns the attributes if they are on the same set, so a third of a path's permission keys had no history when their
  entries became shared. A known path cost 7 requests. An inode now counts as shared once its entry is.
- The proxy first sent directories' times ahead too. Each create in such a directory then recalls them from clients that never asked.

## A read that never ended after a lock's expiry

Random seed 1,054,716 failed on commit `eb6a55c`: without any fault, a lock holder's read of 8 bytes sent about 450,000 requests in 4 minutes.

The expiry of an exclusive lock fences the holder's chunk writes, which raises the file's data epoch. It recalled no lease,
since content and `stat` do not change. A reader with the leased epoch 9 found a chunk of epoch 10, learned of the truncation
from the owner, and started again from the same lease. A direct lease has a lifetime of 16 terms, which ended that loop.
A proxy's lease has none, so the loop lasted until the file's next change.

| Option | Result |
|---|---|
| The leader starts a recall when it applies the expiry | Chosen. It covers evictions too, and the log is unchanged. A successor does not renew the former leader's leases |
| Revoke before the expiry | Not built. A proxy that is down would delay the next lock holder by 12 to 72 s |
| The reader bypasses its lease on a retry | Also built. Alone, it would cost every later read an extra attempt |

`lock-expiry-on-shared-file` fails on 10 of 10 seeds without the recall. The bypass covers a recall that is late or lost, and the other fences.
`leased-read-after-expired-lock` timed out on each seed tried with neither change, and passed 40 seeds with only the bypass.
The same loop blocked 4 of 12 runs of the promise checker on `eb6a55c`. `shoal clients` showed the lock's holder at up to 9,000 requests a second.

## 1,000 mounts on 400 servers

`docs/scale.md` at commit `69df01d7` has the figures of `7300ed6`. An earlier run of `f0e3563`, on other machines and with warm caches
at the highest rate, had the proxies but not the cheaper permission checks of wide directories:

| Tasks a second for each mount | Requests a task | Busiest set over the median |
|---|---|---|
| 0.31 | 15.8 | 3.8 |
| 3 | 12.7 | 2.7 |

It served 22,100 of 24,000 offered tasks a second, with 20,000 `poll_directory_time` and 16,000 `get_attributes` a second.

On `7300ed6` at 3 tasks a second, a task sends 1.7 `execute`, 1.4 `lookup`, 1.2 `proxy_read`, 1 `write_inode`, 0.7 each of `prepare` and `resolve`,
and 0.4 `touch_directories`. The last three come from random temporary names and time reports. At 0.31, each task also bears 0.5 more time reports,
and about 2 renewals, pings, recalls and releases between sets. Those runs lasted 16 s, so they may include the previous load's cleanup.

A client machine spends about 8 ms of CPU time on a task, including the load generator and the network tunnel. The mount's profile is flat,
and led by wakeups. That, and no set, limits the rate. The stall of 1.9 s was not traced.
