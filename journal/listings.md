# Listings, and the costs of a large directory

## Problem

Four mounts that each listed a wide directory of 7,000 files once reached 1.1 million entries a second, against MooseFS's 1.74
million. A listing waited for two commits on every set, for the pin and to raise the clock. It then read windows of slots one
after the other, and each window usually had one owner.

## Options

| Option | Result |
|---|---|
| Keep every removed entry for some minutes, with no pin | Not built: two more index writes for each publish, almost always for nothing |
| A RocksDB snapshot on the leader | Not built: it survives neither a failover nor a move |
| Read the entries, then confirm the versions | Wrong on paper. A slot can move and change between two replies of the first round, and both sets then confirm |
| Read the versions, then the entries if they are unchanged (chosen) | Two rounds of reads. The first also estimates the size from 64 entries. A large or changing directory falls back to a pin |
| One cursor for each set, instead of windows (chosen) | All sets scan at once, and no entry is read twice |
| `READDIRPLUS` | Gains nothing: with timeouts of 0 the kernel looks each name up again |

Without a pin, no entry can be returned before the last reply, since any set may still report a change.

## Measurements

12 servers. One listing on each of 4 mounts, 7,000 files, in million entries a second, as the median and range of nine runs:

| Version | Idle machine | Machine on a busy host |
|---|---|---|
| Pins and windows | 1.71 (1.37 to 1.91) | |
| Versions, parallel cursors and pages by column | 2.76 (2.12 to 2.83) | |
| Final: also reused pages, and entries encoded once in the mount | | 2.68 (2.08 to 3.35) |
| Final without reused pages | | 2.55 (1.69 to 2.92) |
| Final without the mount's encoding | | 2.72 (1.91 to 3.10) |

The goal of 3.5 million is missed. The three changes of the second row were not measured separately. The last two changes do
not show in a single listing. They were kept for their CPU time when 64 threads list the directory again and again through 4
mounts (busy machine, three runs, both changes together):

| | Million entries a second | Servers, ns an entry | Mounts, ns an entry |
|---|---|---|---|
| Without them | 12.0 to 13.7 | 217 to 264 | 210 to 244 |
| With them | 18.4 to 19.9 | 83 to 93 | 171 to 198 |

`scripts/scale.sh listing files=N rounds=3`, final version, machine on a busy host, in ms. `ls` and `find` include starting
the process, and the library includes opening its connections and checking each name.

| Files | Library | `ls -f` | `find` | `os.scandir` | `ls -l` | `ls -f`, `find` on tmpfs |
|---|---|---|---|---|---|---|
| 10 | 0.53 | 6.8 | 4.8 | 1.5 | 7.2 | |
| 7,000 | 4.7 | 13 | 11 | 7.8 | 2,391 | 7, 8 |
| 100,000 | 47 | 76 | 121 | 93 | | 72, 82 |
| 2,000,000 | 1,113 | 1,013 | 1,563 | 1,177 | | 515, 442 for 1,000,000 |

With pins and windows, 100,000 files took 90 ms through the library and 119 ms with `ls -f`, against 50 and 80 ms in the same
session with the second version.

## Roofline

- **Large directories.** The reader is the limit, and tmpfs shows it. `ls -f` is at that limit from 100,000 files on, and `find`
  within a factor of 1.5 to 1.8.
- **7,000 files on 4 mounts.** Computed from the costs above: two rounds of requests (0.2 ms), one set's scan (0.4 ms), the mount
  (1.3 ms) and 12 kernel requests at about 0.1 ms make 3.1 ms, or 9 million entries a second. The measured 10 ms also holds the
  benchmark's check of each name, waking its 64 threads, and the first use of cold memory. They were not separated.
- **`ls -l`** takes 0.34 ms a file, none of it in the listing. Each `stat` must be current, so it costs a kernel request for each
  path component, and two server requests in sequence (mount.md). Only a lease on all of a directory's inodes would avoid them,
  and every write would have to recall it. Batches under short leases later did without one (directory-walks.md).

## 2 million files in one directory

Publishing is as fast as in a directory of 10,000 files (1.09 times). `rm -rf` took 0.61 ms a file during its first 25 s, against
0.66 ms in the small directory. After all files had been unlinked, the first listing passed the tombstones in 32 ms, the second
took 5 ms, and the removal of the directory 32 ms (busy machine, tmpfs). No cost of removal was found to grow with the size.

Lookups miss their goal of 0.8, with 0.35 and 0.43 in two runs. The small directory is answered from memory at 540,000 to 700,000
a second. In the large one a hit reads the entry and the inode from RocksDB, on the leader's one thread.

| Tried | Result |
|---|---|
| A read cache of 65,536 slots instead of 2,048, with RocksDB's hash index in data blocks and a restart interval of 4 | 312,000 to 374,000 lookups a second against 265,000 to 283,000, and a ratio of 0.50; one cluster each, on a busy host |
| The larger cache alone | 10.7 µs of server CPU a lookup against 11.4 (busy machine) |
| The same, with separate slots for absent keys | No difference beyond the noise (busy machine) |

None was kept: the cache takes 29 MiB, and what the table options cost in index size and compaction was not measured.

## A wide directory that has become small

On 12 sets, each listing of a directory with 10 entries cost two requests to every set if it had once had 2,100.

| Option | Result |
|---|---|
| Make it narrow again | Not built. "Wide is final" is what lets every set refuse a narrow name without a log entry, and what revivals rely on |
| The client caches the listing under the directory's time | Not built. Each change would still cost each polling mount a request to every set |
| The home logs which slots hold entries | Not built. It enlarges every reply with the directory's attributes, and 10 entries still need 7 sets |
| The home's leader keeps the entries in memory (chosen) | One request. The acquisition of the share lease asks the sets that have changed the directory anyway, and their replies bring their entries |

A new copy costs a commit on every set, so a client asks for one only at its third small listing. A listing acquires the lease only while the last ones have lasted.
