# Leases

## Problem

Every cache must be coherent, a path walk must not load the root's set, and a failover must not stall everything for a
lease term.

## What survives a failover

| Option | Result |
|---|---|
| Log every grant | A log entry for each client, record and term. Rejected on paper |
| Log nothing; a new leader waits one term before any change | Every failover and handoff stalls all renames and writes. Rejected on paper |
| Recall after the commit, before the reply | Readers of the new value can precede readers of the cached old one, and a new leader does not know what is pending. Rejected on paper |
| Log a mark on each record that may be leased (chosen) | One deferred entry for each hot record. The state machine refuses to change a marked record, so a missed recall cannot give a wrong answer |

## Terms

The first version gave 0.3 s at first and 3 s after 5 s of use. In the demo, one mount operation then blocked for 3.9 s
after a leader kill, while the library's longest stall was 0.46 s. That fits a wait for an inherited 3 s term, although we
did not trace the operation. Short terms everywhere would put 12,000 clients × 2 records × 5 renewals/s on the root's set
(arithmetic). Terms now double with the age of the mark, and stop at 0.6 s for files and 2.4 s for directories. Widening
recalls its leases before it freezes the directory.

The promise checker then showed that a planned stop also delayed such changes by 3 s, although every holder was alive. A
leader now recalls its read leases and removes their marks before it stops or hands slots off. After a crash the wait
remains: ending it early needs the holders in the log.

## One renewal for each set

Kernel permission checks add a lease on each directory's times, with a short term: a dead holder delays a create for 1.2 terms. Renewing
each record would have tripled the requests. A lease now lasts until it is recalled, and every grant renews all leases of its set.

| Question | Choice | Rejected on paper |
|---|---|---|
| How to renew | Ask again for one lease | A renewal request of its own, which must find a set whose slots may have moved |
| Term | Each record keeps its own, counted from the last renewal | One term for the session, which would make a young task directory wait 2.9 s after a failover |
| A lost recall | Each grant carries the unacknowledged ones. Beyond 64, the session gets a new epoch | Refusing renewals during a recall, which stalls unrelated records |
| Unused marks | A lease ends after 16 terms | Clients that report evictions |
| A wide directory's times | Its home invalidates them without waiting. While it is busy, leases last 450 ms | A recall for each report: one dead mount would hold every time back |

The `lost-recall` scenario allows 70 requests for 1,000 walks in 10 s over two sets, and fails if grants carry no recalls.

## Write leases

Granting one with every create adds a release entry to each publish and gains nothing, since the only write is synced at
once. The lease is asked for with the second write.

Fencing loses acknowledged, unsynced writes, so it happens only when another client needs the file, or after 15 minutes.
A failover that outlasts the term only stops the holder from buffering.

## Content

Caching content under the lease itself would drop it at every expiry. Keyed by change time, it survives renewals and
needs no invalidation, and read-ahead works without a lease too. The price: an overwrite of a later chunk that has not
returned yet can be seen by an uncached reader before a cached one.
