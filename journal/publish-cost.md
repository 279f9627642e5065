# What one publish costs

## Problem

One thread's publishes through a mount reached 244 to 280 a second, against a goal of 800. The main job's mix through the library reached 11,000, against 25,000.
Idle figures are from a 32-core AMD EPYC virtual machine with 12 servers on one disk, three alternating runs. Counts are from a loaded machine.

## One thread

`perf record` of system calls and `fuse_request_send` during `shoal bench publish --clients 1 --depth 5` gave these medians, idle, in µs. Tracing costs about 10%.

| Step of a commit | Default | Servers and mount with `spin_duration=800us` |
|---|--:|--:|
| Mount: kernel request to `send` | 47 to 54 | 45 to 52 |
| Waking the leader | 74 to 84 | 28 to 30 |
| Leader: admission to `send` | 63 to 74 | 58 to 74 |
| Waking the follower, which often waits for the leader's CPU | 91 to 98 | 67 to 72 |
| Follower: receiving to `io_submit` | 33 to 40 | 29 to 33 |
| Its write and sync. The leader's run in parallel | 264 to 294 | 217 to 252 |
| Acknowledgement, and waking the leader | 64 to 73 | 41 to 45 |
| Leader: applying to `send` | 85 to 97 | 71 to 87 |
| Waking the mount | 69 to 78 | 23 to 28 |
| Mount: reply to the kernel | 35 to 41 | 30 to 41 |
| **A commit; three in a publish** | **About 870** | **About 640** |
| A LOOKUP or GETATTR under a lease; 27 in a publish | 28 to 34 | 55 to 63 |

No timer is on the path, and no thread hop within a process. We expected the sync to take the 110 µs of a lone `fdatasync`. But two servers sync one disk at once,
and without a journal each also writes its inode ([commit.md](commit.md)).

**Roofline: the goal of 1,250 µs is out of reach with three serial commits on this machine.** The syncs alone take 830 µs, and the kernel requests 800.
Even if a commit took only its sync, that would be 610 a second. The goal needs both fewer kernel requests and a create that returns before its commit.

| Spinning | Publishes/s | Machine CPU for each, ms |
|---|---|---|
| None | 274, 292, 281 | 4.0, 3.8, 3.9 |
| Servers, only during their own log write | 298, 329, 318 | 4.0, 3.8, 3.8 |
| Servers, 800 µs | 362, 373, 321 | 7.2, 6.9, 8.0 |
| Mount, 200 µs | 292, 286, 276 | 4.1, 4.1, 4.1 |
| Mount, 800 µs | 257, 258, 228 | 6.3, 6.7, 7.2 |
| Servers and mount, 800 µs | 274, 284, 305 | 11.2, 11.0, 10.3 |

A spinning mount loses, which we did not expect. Its caller then resumes after 35 to 39 µs instead of 13, presumably because it is woken on another, idle CPU.

## Requests of the main job

A log of each read that left a mount gave these causes, for 3 s of `shoal bench mixed` with 32 threads on 8 mounts and about 1,700 publishes. It includes the changes below.

| Cause | For each publish | Why it remains |
|---|--:|---|
| LOOKUP of a missing name: temporary names, the job's own polls, and a rename's destination on another set | About 1.4 | Only the name's set knows. [directory-lock.md](directory-lock.md) has the attempts to omit it |
| GETATTR of a file without a short lease, 2 to 4 for each read | 0.8 | Its inode is on another set than its entry, or its writer's lease has not expired |
| LOOKUP of an existing name | 0.4 | The job's own reads |
| GETATTR of a task directory that another mount is changing | 0.5 | A `stat` passes through it, and the request does not show that |
| Acquiring and renewing leases on paths | 0.4 | |

So 6.9 was not the cost of a publish, but of the whole mix divided by its publishes. A publish itself sends 3 requests, and 4 in a wide directory.

## Changes

| Change | Gain by itself |
|---|---|
| An append keeps its file's short lease. Write-behind had replaced `write_inode` by `append`, which dropped it | `get_attributes` for a lone publish: 1.06 before, 0.2 after. The rate stayed within the noise: 275 to 279 before, 274 to 292 after |
| A widening recalled the directory's permissions, and no lease followed for 1 s. Each path walk then sent two requests | Library mix of 7 s: `get_permissions` and `proxy_read` fell from 0.58 to 0.18 for each operation |
| A rename across sets names the file that its session has created, so its source step updates the change time | Library mix: `set_attributes` fell from 0.13 to 0 for each operation, and such a rename has 2 serial commits instead of 3 |
| The library keeps each leased directory of a path, with its two leases, for 48 ms | Samples of the event loops in `fetch_entry` and `fetch_permissions`: 14% before, 8% after, and 2% in the new cache |
| `shoal_close` does not wait for the event loop unless it may have writes or locks | One of a publish's four wakeups; 4% of the loops' samples |
| A change of only the times joins the buffered writes' commit | Commits for each file: `tar x` 5 to 4, `cp -a` 4 to 3 |
| A server spins during a log write, if the log has been idle for as long as the previous write took | See below. That condition keeps a concurrent load from spinning |

| Idle machine, no error or wrong answer | Before, with only the first change | With all, and no spinning | Also spinning for a write |
|---|---|---|---|
| One thread's publishes/s | 322, 329, 288 | 325, 281, 321 | 349, 350, 338 |
| Library mix, publishes/s | 10,373, 11,436, 10,639 | not run | 12,887, 12,306, 12,438 |
| Its server requests; its process's µs, for each operation | 3.6 to 3.7; 360 to 379 | not run | 3.0 to 3.1; 286 to 297 |
| `tar x` of 500 files, s | 2.15, 2.10, 2.22 | not run | 1.82, 1.70, 1.83 |
| Main job for 10 s, publishes/s | 3,049, 3,088, 3,015 | 3,102, 2,966, 3,008 | 3,116, 2,861, 3,033 |
| Its machine CPU for an operation, µs | 3,006, 2,972, 2,961 | 2,931, 3,037, 2,976 | 2,968, 3,085, 3,022 |

**All goals are missed, and the main job through mounts did not gain:** its mounts' event loops are saturated. The tables above are from another host.

`rm -rf` already makes one commit and 0.4 other requests for each file, so only a shorter commit helps it.

## Not built

| Idea | Why not |
|---|---|
| A create that returns before its commit, under a lease on the missing name | It would save a quarter of a lone publish. It needs a logged lease and inode ids that the client chooses, and `open` could no longer report a full set |
| Buffering `fchown` and `fchmod`, for 2 commits in `tar x` | Another client's permission check does not recall a write lease, so it would use the old mode |
| The parallel rename for a file that the library has created | One serial commit, but 4 requests instead of 3, and a refused attempt whenever the destination exists |
| Short leases on an inode away from its entry; ending a writer's leases at its rename | Each would save about 0.3 of the 10 requests for a publish of the main job, and add recalls |
| Woken callers of the library wake the next ones. Wakeups are 17% of its event loops | A caller with a low priority, or in a signal handler, would delay the others |

The leaders' profile is flat: system calls 35%, of which `send` 16% and `io_submit` 6%; applying 11%; allocation 5%.
