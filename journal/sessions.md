# One session for each client

[The specification](specifications/caching.md#sessions) has the rules. [Watches under sessions](watches-under-sessions.md) is the planned next step.
Figures are measured (M) or computed (C). Unless the text says otherwise, a measurement is one run on a loaded machine.

## The problem

In [the run on 12,000 mounts](full-size-0.5.0.md), growth stalled calls for 44 s, and the mounts' reactions kept one slow leader saturated. A client had a session with each grantor, and each
change of leader or owner ended that grantor's leases. Moving 11% of the slots caused 119 acknowledgements for each mount (M), or 1.4 million. A new proxy leader got up to 146,000 a second.
A failover or move then cost each mount 27 or 24 reads to refill its cache (M).

A trace of `scripts/scale.sh request-mix` on release 0.5.0 gave these requests for each publish (M). Rates are for each mount.

| Requests | Cause | 1/s, cold | 17/s, cold | 17/s, warm |
|---|---|--:|--:|--:|
| Changes, polls, reads | Workload | 3.97 | 4.01 | 4.03 |
| Renames across sets | Random temporary names | 1.12 | 1.30 | 1.30 |
| Lookup before a create | Kernel | 0.93 | 1.00 | 1.00 |
| First use of a path | Short run | 7.60 | 3.23 | 0.28 |
| Directory times | A bug, and the design | 2.57 | 3.94 | 3.71 |
| Task directories, recalls | Design | 0.95 | 1.02 | 0.97 |
| File attributes | Design | 0.57 | 0.64 | 0.57 |
| Renewals, heartbeats | Design; fixed rate | 2.99 | 1.05 | 0.96 |
| **All** | | **20.7** | **16.2** | **12.9** |

**Wrong guess:** that expiring leases dominate. At 17 publishes a second, renewing paths cost about 0.1 requests. The session's value is what it removes from moves and failovers.

## Options

| Option | Result |
|---|---|
| Defer the recalls of moved slots until a change needs them | Growth's peak of acknowledgements fell from 11,391 to 205 a second (M, 96 mounts). The leases still end, and the refill remains. Not merged |
| Keep moved leases, without coverage by slot | 3 wrong answers in one growth (M) |
| A session of minutes | A dead mount blocks a writer for minutes |
| Lazy invalidation, or a namespace replicated to all servers | Each call must reach a server, and every set would get 5,000 `rmdir` a second (C) |
| Clients that serve each other | They would have to trust each other |
| **One session at a proxy, marks that name (proxy, session), coverage by slot** | Chosen |

## What it gains by itself

`request-mix` with 8 sets and 30 projects, on the commits before and after the session, alternately and three times each on an idle machine (M). Cells are medians, or ranges.

| For each publish | 24 mounts at 17/s: before | After | 36 mounts at 4/s, growth by one set: before | After |
|---|--:|--:|--:|--:|
| `lookup`, `get_attributes`, `get_permissions` | 3.14 | 2.94 | 3.63 | 3.18 |
| `proxy_read` | 0.46 | 0.32 | 2.05 | 0.99 |
| `release_read_lease`, then `renew_session` | 0.11 | 0.21 | 0.77 | 0.63 |
| `recall_read_lease` | 0.05 | 0.12 | 0.42 | 0.25 |
| `renew_leases` and `renew_coverage` | 0.23 | 0.27 | 0.81 | 0.96 |
| **All requests** | **9.33 to 9.66** | **9.12 to 9.25** | **13.2 to 14.0** | **11.9 to 12.4** |
| Servers' CPU time, ms | 3.4 to 3.5 | 3.2 to 3.7 | 5.3 to 5.8 | 4.9 to 6.3 |
| Longest stall, ms | 49 to 260 | 48 to 63 | 66 to 87 | 48 to 269 |

So it saves 0.2 requests in the steady state and 2 during growth. At this size it changes neither CPU time nor stalls measurably. My first comparison gave 0.8, because its older tree also lacked [small files in lookups](small-file-reads.md).
In that comparison, 60 cold mounts at one publish a second got worse, from 23.0 to 23.9 (one run). That is mostly coverage, which a proxy renews at every set, and not only where it has leases.
It is a fixed 68 requests a second with 8 sets, and 3,400 with 133 (C), or 0.06 for each of 60,000 publishes.

No full-size run has measured the stalls of growth. In the simulator, a failover, a handover and a drain of the owner end no lease and send no recall (`leases-across-*`).

Creating, listing, copying and removing a tree of 320 directories took about as many requests as before. The fourth `ls -lR` fell from 485 to 382, and the `rm -rf` after it rose from 3,419 to 3,612.

## Where the code differs from the first design

| First design | Built | Why |
|---|---|---|
| One log for each proxy, of key hashes | One log for each session, with only its own keys | At the target a proxy appends 110 entries a second (C). Every mount would run its hooks for all of them, and an idle one would fetch up to 0.5 MiB |
| One term of 0.75 s | The former 0.58 s and 1.25 s, from one renewal | The documented 0.7 s for a dead client stays, and a proxy's lease can still replace a watch |
| An owner refuses coverage while a recall is 1.5 s overdue | The renewal's reply carries the recall | The wait never grows, and it needs no timeout |
| A coverage term that each leader computes | It is logged, and moves with the slots | A successor with an older layout would wait for less than its predecessor had granted |
| Delete the logged silences of proxies | Kept | Without them, failovers restart a change's wait without limit. A new leader recalls such marks before its first renewal, which keeps the silence true |
| Delete `sharing_detector` | Kept, without "one client reads it again" | Marks see only clients that ask for a lease. 12,000 mounts that each read a file once would never share it |
| No lease has a lifetime | An owner's lease on a file has 9 s | The owner must know who may have opened a file. Without a bound, each leased file would keep its space for the whole grace period |
| A lease in the entry of a `mkdir` | At the second use, which waits for the mark | `tar x` would pay a recall for each directory that it later changes |

## What failed

- **Leases that survive a failover need logged invalidations.** The former design could recall in the background, since a new leader ended all leases anyway. The expiry of a lock, which raises a file's epoch, now sets `is_outdated` in the mark.
- I saw that for access times too, and accepted it as the loss of a reply. It was a wrong answer without a fault: 144 of 400 directories kept their old time for good, because of a queue's limit (`directory-keeps-old-access-time`).
  Recalling instead would send every mount that has a library open to its owner once a day. So the time is now an entry of the log, and the mark has it until all proxies do.
- `revoke` prevented grants only if the key already had a mark. A mark that was being logged beside the end of a share lease gave a lease with outdated times, again for good (`first-lease-hides-change-of-wide-directory`).
  Both had been hidden by lifetimes. A model that had not written the code found both within minutes, after all simulator scenarios had passed.
- The simulator's transport reported every connection as closed, so skipping the closed ones first dropped all announcements of moves there.
- With `RefuseGrantDuringChange` disabled, 400 seeds passed: logging the silence recalled the new grants. The scenario needs a wait of under 250 ms.

## The model

`scripts/session-model/check_model.py` has the rules, and those of the next step. [That entry](watches-under-sessions.md#the-model) has its results.
Three rules have no switch in the simulator. `SessionLeasesTest` fails without the order of epochs, and `LeaseMarksTest` without the check of a revocation's slot epoch.
No test fails without the end of coverage at a recovery: `proxy-cache-across-recovery` passes either way, with 3 and with 65 sets, probably because the coverage expires during the fence.

## What stands in the way

- A client's own change of a directory goes from the owner to the proxy, to that client and back: 0.2 requests for a publish. The client could end the lease before it sends the change, as it does for short leases.
- A set that is down now also delays changes of its clients' private directories, once, by up to 1.2 coverage terms.
- A planned handover of a proxy empties its clients' caches. Its sessions could be passed on with the file uses.
