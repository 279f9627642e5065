# Open files through an outage of their client

## Problem

An unlinked file must stay usable while its client is never out of contact for 20 s. On `09accbc` the promise checker got `ESTALE`
after a pause of 19 s.

| Seconds | Event |
|--:|---|
| 0 | A mount begins to open the file |
| 0.2 to 0.8 | Another mount renames over it. The grace period of 20 s begins |
| 2.7 | The first mount is stopped. It renews its handles every 4 s |
| 20.2 to 20.8 | The grace period ends, unless a renewal followed the rename |
| 21.7 | The mount resumes, and `pread` fails |

We first suspected the opens that leases now answer. That was wrong. The grace period equalled the promised outage, but it counts
from the unlink or the last renewal, and an outage begins up to 4 s later. So only about 16 s were safe. The collector runs up to 4 s
late, which usually hid that, and every earlier scenario began its outage before the unlink.

The audit of the ways to open found a second fault.

| The open uses | How the owner knows of it |
|---|---|
| A short lease, a batch or the owner's read lease | The reply that granted the lease is a recorded use |
| A proxy's lease | The recall records a use by unknown clients. Renewals resume within 4 s of it |
| An inode that the kernel holds, as with `O_PATH` | **It did not.** The request for the watch was no recorded use, so the file could be freed as closed. Nor did it restart the grace period of a file that was already unlinked |

## Options

| Option | Result |
|---|---|
| Promise 16 s, and allow the error in the checker | Rejected: it weakens the promise |
| Renew more often | Reasoned: it costs requests, and any period leaves a gap |
| Renew at each open | Reasoned: a request for each cached open, and the gap returns with the next period |
| **Derive the grace period from the promise** | (4 s between renewals + 20 s + 4 s to reconnect) × 1.2 for the clock rates, rounded up to 34 s |
| **Count a watch request as a use, and as a renewal if the file has no link** | No further request. Each open on a mount has a watch or a proxy's lease |

Failed seeds of 100. The holder is paused or cut off for 19.95 s. In the first four scenarios that happens in a random order with the unlink
and with a failover, handover or move.

| Scenario | Before | Longer grace period | Also watch requests |
|---|--:|--:|--:|
| `unlink-after-short-lease-open` | 36 | 0 | 0 |
| `unlink-after-batched-open` | 31 of 95 | 0 | 0 |
| `unlink-after-proxied-open` | 38 | 0 | 0 |
| `unlink-after-open-without-lookup` | 47 | 15 | 0 |
| `open-after-unlink` | 100 | 100 | 0 |

## Costs

A file that cannot be [freed early](full-volume.md#unlinked-files) holds its space for 34 s, not 20 s, and writes to a full set wait that long for it.
A closed file is still freed after about 6 s. Uses are kept for 45 s, not 35 s, so a set's log of them overflows at 5,800 uses a second, not 7,500.
