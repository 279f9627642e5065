# Leases at the first use

## Problem

`ls -lR` took 13 times MooseFS's time, and Python imports 5 times. The plan was to log read leases in batches, so that a second run needs no request.
A trace of the requests showed that this would not help: these programs use most records within a few milliseconds, once.

| Program | Largest groups of server requests |
|---|---|
| `ls -lR`, 409 directories | 1,400 on directories' names and attributes, and only 230 on files. A read lease took three requests or more: a first use, one that logs the mark, and repetitions until its commit |
| `git status`, 1,716 files | 1,730 lookups of files, which follow no listing, and 1,480 on directories, of which 1,160 got no lease |
| 8 Python processes | 5,500 lookups of files, and 5,400 `read_chunk`. Processes that read a file together each fetched it |

## Changes

All use short leases, on records that a walk's batch could already lease.

1. A lookup of a directory leases its name, and a read of a quiet directory its attributes. That replaces a counter, which sent each lookup to the server after the 16th until a read lease arrived.
2. A few lookups in an unchanged narrow directory fetch it whole.
3. A first read under a short lease goes through the read cache, so concurrent readers share it.

A rename on one set raises its directory's change time, and recalled the short lease on it only after the commit. Meanwhile the holder could report the old time after another client had the new one.
Change 1 would have extended that to every directory, so the leader now reads the entry and recalls first (`rename-of-leased-directory`).

## Results

Requests on a new mount, as `nobody` at depth 7, with 6 servers. These are single runs at load averages of 65 to 120 on 32 cores, where leases expire during a program that they would otherwise outlast.
Times varied by more than these changes gain, and the changes were not measured separately.

| Program | Server, before | After | Kernel, before | After |
|---|--:|--:|--:|--:|
| `ls` | 3,090 and 2,630 | 1,170 | 83,000 | 95,000 |
| `status` | 3,430 and 3,410 | 1,120 | 17,000 | 19,000 |
| `import` | 11,900 and 15,200 | 10,500 | 612,000 | 622,000 |
| Its `read_chunk` | 5,400 and 6,300 | 3,200 | | |
| `find` | 440 | 410 | 18,000 | 18,000 |

The kernel's LOOKUPs rose, because a dentry is cached only under a read lease, which now arrives later.

## Roofline

The kernel's requests dominate. `import` sends 352,000 GETATTRs and 182,000 GETXATTRs for the permissions of directories, 50 times its server requests, and `ls` 55,000 GETATTRs.
Only attribute timeouts remove them: with `directory_cache`, `import` had 103,000 of both and took 11 s instead of 20, and `ls` had 14,000 GETATTRs. No lease between the mount and the servers changes that.
So twice MooseFS's time is out of reach of these changes. Logged leases in batches, for a second run, were not built.
