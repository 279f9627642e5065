# No message or step grows with the data

## Problem

With one of two sets down, a new directory of release 0.2.1 took 400,000 entries with names of 255 bytes in 8.7 s. Its
limit of 32,768 was checked only after a ping of the failed set had timed out, which takes 10 s. The listing and each
share of the widening were then one message of over 32 MiB. Every create, unlink and listing in it hung, also after a
restart. The leader kept building those replies: an unrelated create took 1.3 s, and the server used 500 MiB.

## Options

| Option | Verdict |
|---|---|
| Enforce the limit in the state machine | Not built. A job in a healthy directory would hang because of an unrelated set, and existing directories need pages anyway |
| Pages that the pulling set loops over | Rejected on paper. The home repeats a request after 3 s, and two loops then fence each other's pages |
| One page for each request of the home, and no limit (chosen) | The freeze grows with the directory, but no step does |
| Narrow listing: pages that fail if the directory has changed | Rejected. It never ends in a busy directory |
| Narrow listing: a pin at the home (chosen) | One more commit, above 4,096 entries only |

Three steps besides the copy grew with the directory, and are easy to miss:

- Replacing an aborted attempt's copy. The home's page can be empty while the old copy is large, so the puller ends the page
  at its own 4,096th entry.
- Removing the narrow entries. They now outlive the finish, and lookups and fsck ignore them. That also lets a pinned
  listing go on across the widening: the removal waits for its pin.
- The freeze timeout, which would have aborted every large attempt. It now counts from the last page.

The removed entries of a narrow directory have their own table, because they move with the home and not with their hash.

## Results

The volume above, written by 0.2.1 and started with the new code, was wide at the first request. It listed in 0.5 s, all
400,000 files read back, fsck was clean, and the largest server used 147 MiB. On two sets in memory, at a load of 63 on 32
cores, widening 300,000 entries paused a writer for 0.63 s (one run).

## Audit

By reading every scan of the index, every repeated field of the sets' protocol, the leaders' periodic tasks, the
controller's passes and fsck.

| What | Bound |
|---|---|
| Widening, narrow listing | **Fixed:** 4,096 entries |
| Each applied command visited every directory that waited to widen | **Fixed:** only a new one causes that |
| `get_many_attributes`: 16,384 striped files of several KiB each | **Fixed:** 4 MiB; the client asks again for the rest |
| One log entry revoked up to 65,536 lease marks, or 17 MiB | **Fixed:** 256 |
| An inode's pending truncations, while a chunk's set is down | **Fixed:** about 4,096; a further truncation to a larger size waits |
| Paged scans stepped over any number of records of slots that the set does not own | **Fixed:** they seek |
| Collecting decisions stepped over any number of aborts | **Fixed:** 2,048 |
| Wide listings, fsck scans, usage scans, moves and their purge, garbage, chunk trims and sweeps, rebuilds, Raft batches, key filters | Paged already |
| Extents, reserved intervals, fenced epochs, extended attributes, one session's locks | Constant limits already |
| Layouts, status, backups, controller passes | The number of servers and slots |
| fsck's memory and report; the mount's directory handles | Constant limits already |
| Loading and recovering intents; pins in a handoff | Operations in flight and open listings. Not changed |
| Finding expired aborts, in memory | The aborts of 25 minutes. Not changed |
| Finding a lock conflict | The sessions that hold locks on that file. Not changed |

RocksDB can still step over many tombstones within one page. listings.md measured 32 ms for 2 million.
