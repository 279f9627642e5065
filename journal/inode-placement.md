# Placing an inode away from its entry

## Problem

An inode and its first 1 MiB went into the slot of the entry that created it. Of 50,000 publishes through `.job.XXXXXX` on
four sets of 128 MiB, 21,438 failed with `ENOSPC`, with 103, 8, 0 and 0 MiB stored. Four other patterns do the same: one fixed
temporary name, the same for directories, real names of the form `.NAME.XXXXXX`, and publishing by link and unlink from a
staging directory, which never widens.

## Options

| Option | Verdict |
|---|---|
| A new hash for new directories | Not built. `.job.XXXXXX` cannot be told from rsync's `.NAME.XXXXXX`, and no hash spreads one fixed name |
| A random slot of the entry's set | Not built. It keeps one commit, and still fills that set |
| Always a random slot | Not built. Every create would take two commits, and every `stat` two requests |
| A replicated count for each slot | Not built. One more write for each create, for a figure that need not be exact |
| Counts in memory; the leader refuses, and the client goes elsewhere (chosen) | It looks at no name, and no entry moves |

The counts are net, so a lock file or a status file that is replaced for ever stays with its entry. They start at 0 with the
process, so each restart admits another 3,088 inodes to a crowded slot.

Going elsewhere only after `ENOSPC` is not enough. A mount creates a file empty and writes later, when the inode can no longer
move. So a set also refuses once its free share is under half of the volume's. After a growth by 10% that concerns only
sets that are over 92% full (computed).

The content travels with the prepared step, and only that log entry can store it. The inode is therefore written at once,
and an abort removes it.

A first version let a full set take the entries of such inodes without limit. It now stops at half of its reserve.

## Results

The same 50,000 publishes all succeed, with 64, 44, 43 and 43 MiB stored. In the simulator, one narrow directory on three sets
of 24 MiB took about 220 files of 100 KiB before; the scenario now requires 369.

Ordinary publishes send the same requests as before: 2.0 `execute` and 0.25 `prepare` for each operation of `shoal bench publish`,
in three alternating runs against 0.2.1.

Operations a second with 12 servers in memory and 64 clients, in alternating runs of 3 s. The load was 97 to 122 on 32 cores,
so these show no difference in the main job and cannot exclude one. The new build has other changes too.

| | 0.2.1 | New |
|---|---|---|
| `publish` | 7,903, 9,556, 7,502 | 9,521, 9,891, 5,330 |
| `pipeline` | 23,338, 25,234, 21,866 | 31,372, 27,180, 13,856 |
| Publishing through `.job.XXXXXX` | 5,627, 6,458, 4,541 | 5,231, (interrupted), 3,639 |

An earlier series at a load of 70 to 80 gave 4,992, 5,711 and 4,350 publishes a second against 4,216, 15,197 and 4,149.

## What remains

- A create in a crowded slot takes two commits and three log entries. That includes a directory that cannot widen during an
  outage: it took 5,400 to 9,000 files a second at a load of 50 and more, against 33,000 for 0.2.1 at a load of about 20.
- All entries of one pattern still share a slot, so one set commits them and stores about 100 bytes for each.
- Later chunks are placed by hash alone. They fill the sets evenly, but a write fails if its chunk's set is full.
