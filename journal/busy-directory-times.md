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
- **Each call gives a later time,** so a program that caches a listing under the directory's time is right by construction.
- **No reported time is stored.** The final time is that of the last change, although that is a step back. Without a lead, each later change still exceeds every reported time.
- **The home schedules the reports,** 25 ms apart. A fixed period for each set would give 133 times the load, and a probability needs the rate. With 60 ms, random arrivals would end a busy state by mistake every few seconds (computed).
- **In an outage, `stat` waits.** So the mount still needs the code that tells it from a walk, but only then.
- **The look at the caller stays for a directory without a lease on its times.** It is only an optimization now. Narrow directories need it, and without it each walk through a slowly changing wide one would cost two commits at the home.

## What clocks decide

A client's estimate of the servers' time only decides how the reported time compares with the times of files. That each change alters it, and that the final time is exact, needs no clock.
A delayed reply used to set that estimate back by its delay. It now moves only as far as the reply's sending and arrival require.

## Wrong guesses

The first version kept times that never decrease: it reported the current time and 50 ms, let a writer's kernel cache that, and stored the home's time at the end of the busy state.
It also made a directory busy when an attached set was down, which removed the resolution of callers' paths. All of its own tests passed. A model that tested it independently found:

| Test | Result | Cause |
|---|---|---|
| `make-skips-rebuild-after-job` | A source that was edited 0.1 s after the last change was older than the directory, for good, in 10 of 10 rounds | The stored time was the end of the busy state |
| `outage-makes-old-directory-look-new` | The time became that of the end of an outage | The same |
| `failed-change-replaces-directory-mtime` | 40 failed calls of `rmdir` replaced a time that `tar` had set | An attachment counted as a change |
| `busy-directory-stat-misses-change` | 1,750 of 2,000 calls missed a create, and 419 went back within one thread | The kernel's cache. It keeps the first of two concurrent replies |
| `tar-fails-after-job` | "File changed as we read it" in 10 of 10 rounds | The times were not yet final. `opendir` now waits |

So "never lag", "never go back" and "no lasting error" cannot all hold without asking the sets: whoever reports the current time cannot know that the last change has passed.
The step back is the one that harmed no program.
