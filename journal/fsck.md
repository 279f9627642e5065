# fsck of a volume in use, in bounded memory

## Problem

Most invariants join two records on different sets: an entry and its inode, a chunk and its reservation. A volume
has too many files to hold in memory, cannot be stopped for the check, and has no snapshot across sets.

## Options for the join

Only the last was built. The others were rejected by counting their requests.

| Option | Cost |
|---|---|
| All inodes in a hash table | Memory grows with the volume |
| Partition the ids, and scan once for each partition | Scans grow with the volume, so the time is quadratic |
| Look up each entry's inode | One random read a file, and it still does not find an inode without an entry |
| Sums of hashes per bucket, then details only for buckets that differ | One scan of a clean, idle volume |

Sums can express only equalities. "A wide entry's directory exists" and "a chunk is reserved" have no count on the
other side, so the first scan looks those inodes up, once for each page. Blob sizes are an inequality, but nearly
always equal, so they go through the sums and the second scan clears the exceptions.

| Volume | Time | Peak memory | Scans |
|---|---|---|---|
| 67,000 files, idle | 1.4 s | 42 MiB | 1 |
| 2 million files, idle, three runs | 11.3, 8.1, 9.4 s | 43 MiB | 1 |
| Up to 16,000 files, `publish` and `pipeline` running, 13 runs | 0.4 to 0.8 s | 42 MiB | 3 to 5 |

Other jobs kept the 32-core machine busy throughout.

## No false faults

The first idea was to report what two consecutive scans agree on. It fails on paper for a file that is renamed
continuously: its inode does not change, and a scan misses its entry about one time in three, when the entry moves
from the part not yet read to the part already read. Two scans would call it lost one time in seven. Hence 16
repeats, for about 1 in 10 million, and a shortcut when the sets' clocks show that a scan was a snapshot.

A committed transaction is inconsistent until its intents are resolved, which can take seconds after a client dies.
Waiting for "no intents" never ends under load. A repeat therefore counts only if every intent that the scan met is
younger than the finding.

## What failed

Running fsck in a loop during a drain hung for its whole timeout: the router kept looking for the leader of a set
that had been removed. A request to a removed set now fails at once, and fsck reads that set as empty.
