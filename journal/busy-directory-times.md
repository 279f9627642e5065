# The times of a busy wide directory

This replaces the polls of [share-leases.md](share-leases.md).

**Problem.** The kernel sends the same request for `stat` of a directory and for each path through it, and exact times of a wide directory needed a poll of every set.
In the run of 0.5.0 on 11,340 mounts, directory times cost 4.6 of 23.8 server requests for a publish (`get_directory_time` 2.9, `poll_directory_time` 1.0, `touch_directories` 0.7), and saturated one leader.
On one machine they cost 7.6 of a publish's 23.1 kernel requests, each with a read of `/proc`. A caller that the mount could not see paid 88 to 96 server requests for a publish on 12 sets, and `os.makedirs` 27.

Exact times must ask every set that may have changed the directory: without synchronized clocks, a set cannot tell a change just before a `stat` from one just after it.

## Options

Only the last was built. The others were computed, or rejected on paper.

| Option | Result |
|---|---|
| Times may lag by 0.4 s | It saves 24% of the mounts' CPU time (measured with a prototype), but Python's importer and `git` would miss an acknowledged change |
| Eight collector sets poll for all waiting directories, 10 times a second | Exact, with at most 80 polls a second at a leader. But a `stat` waits up to 0.1 s and for the slowest set, and each walk still needs a look at its caller |
| The home logs a bound 0.4 s ahead, and sets need a permit to change the directory before it | No clock is compared. But each step of the bound makes every mount read it again, and each set asks for a permit: two more requests for a publish at 5 publishes a second and mount. A failover of the home stops all writers |
| Each change sets the time 0.4 s ahead, so whoever knows a recent change can answer | Final at once, and needs no state. But a mount still needs one request for each directory and 0.4 s |
| The home samples the sets to learn whether the directory is still changing | With 133 sets and 10 changes a second, 40 requests for each change |
| **"Busy" is a logged state, under an ordinary lease. A client then reports the current time** | No request while the state lasts |

## The design

The [specification](specifications/architecture.md#times-of-a-wide-directory) has the states. These choices were not obvious.

- **Exact times come first.** If any change made a directory busy, `touch d/x; tar c d` would report "file changed as we read it". So a read ends the attachments, and only frequent such reads make it busy. The sole writer's lease stays for the same reason.
- **Only attached sets are asked.** Each was attached for a change, so the cost is at most two requests for each change, whatever the number of sets. The list is only in the leader's memory: logging it would cost a commit for each attachment. After a takeover, the first read asks every set.
- **Each call gives a later time.** A constant time ahead would hide a change between two calls. Only a mount that is itself changing the directory lets its kernel keep the time, for 50 ms, and a listing ends that. So a program that caches a listing under the directory's time is right by construction.
- **The home waits for the final time.** Raising its clock by the lead instead would spread to every set, and date new files in the future.
- **The home schedules the reports,** 25 ms apart. A fixed period for each set would give 133 times the load, and a probability needs the rate. With 60 ms, random arrivals would end a busy state by mistake every few seconds (computed).
- **An outage makes the directory busy.** A walk cannot be told from a `stat`, and must not wait for an unrelated set. That ends the expected failures `outage-blocks-container-stat-of-file` and `replaced-parent-link-gives-old-mtime`, with the code that resolved a caller's path a second time.
- **The look at the caller stays for a directory without a lease on its times.** It is only an optimization now. Narrow directories need it, and without it each walk through a slowly changing wide one would cost two commits at the home.

## What clocks decide

A client's estimate of the servers' time only decides how the reported time compares with the times of files. That each change advances it, and that it never decreases on one mount, needs no clock.
A delayed reply used to set that estimate back by its delay. It now moves only as far as the reply's sending and arrival require.

## Wrong guesses

- The first version gave up on a set as soon as the router called it unreachable, which takes 0.3 s. A failover then changed the time of an unchanged directory (`failover-of-deferring-set`). It now waits 3 s, once for each outage.
