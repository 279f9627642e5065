# Listing, measuring and evicting clients

## Problem

An administrator could not see who loaded the volume or held a lock. A live client renews its locks for ever, so the
only remedy for a stuck job was access to its host. No central service may be added.

## Accounting

The rejected options were not built. Their figures are estimates.

| Question | Chosen | Rejected |
|---|---|---|
| Who counts | Each leader, in memory | Clients that report to one set: a stuck client reports nothing |
| Rates | Two windows of 5 s, rotated on use. One round of requests gives an answer | Totals that the command samples twice: it must wait, and a bounded table favours keys that were busy long ago |
| Directories and users | A table of 2,048 keys that drops its less busy half when full | Sampling: it misses light load, and would save about 100 ns |
| The user of a request | The client tags it with the uid of the call that started last. That is exact for a call's first request | A uid that follows each coroutine: exact, but it costs every suspension, also on servers |
| Host and version | Sent to each new leader, then every 100 s. The command fetches each description from one set | In every report: 133 sets × 12,000 clients × 120 bytes is 190 MB |
| Idle mounts | One ping to one set every 30 s: 400 a second for 12,000 mounts | Pings to all sets: 53,000 a second |
| Paths | Parent ids, then one scan of each parent's entries; later reports check the name with a lookup | The name in the directory's inode: a rename within a parent would need another step |

`activity_benchmark`, three runs at load 60 on 32 cores, with 12,000 clients and 500 users:

| Directories in use | Cost for each request | One report (215 KB) | Merging 133 reports |
|---|---|---|---|
| 100 | 45, 58, 67 ns | 3.1, 3.0, 4.0 ms | 189, 166, 351 ms |
| 1,000,000 | 121, 127, 204 ns | 1.6, 1.4, 2.2 ms | 176, 178, 336 ms |

On a local cluster of 24 servers, 12,000 library sessions offered 2,000 publishes a second, at load 61. While 9,400 to 10,000 of
them had sent a request, `clients --json` took 0.29, 0.25 and 0.21 s and up to 77 MiB, and `top --json` 0.07 s and 36 MiB.
Not measured: 400 servers, throughput with and without the accounting, and the count of many read leases, which visits
every holder in one iteration of the leader's event loop.

## Eviction

| Option | Why not |
|---|---|
| A list in the configuration store | It fails while the store is down, and has no order relative to a set's log |
| A check at the leader only | A write that waits behind a lease is proposed later. `eviction-of-waiting-write` fails without `RefuseEvictedMutation` |
| A record in each present set only | A set that is added later accepts the client. `evicted-client-returns` fails without `MoveEvictions` |
| Returning once the sets have logged it | A client that is cut off still reads from its cache and acknowledges buffered appends. `evicted-reader` and `evicted-holder` fail without `WaitOutEvictedCaches` |
| Letting the locks expire | Safe, but 15 s instead of 2.9 s. It remains the fallback after an incomplete eviction |

The owners of all slots therefore log the eviction, the command waits out the client's terms, and a second round frees its
locks and leases. That took 2.94 s, and 12.06 s for a mount with a write lease.

A refusal does not mean that a request had no effect, since an earlier attempt may have committed. A client that then
aborted its transaction could undo half a rename. So the router sends nothing after the first refusal, and the servers
finish its transactions.

Evicted ids are kept for ever, because a suspended host can resume after any time.
