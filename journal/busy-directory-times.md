# The times of a busy wide directory

This continues [share-leases.md](share-leases.md). Three designs were built. The exact one is the default, and does not solve the case of callers that the mount cannot see.

**Problem.** The kernel sends the same request for `stat` of a directory and for each path through it, and exact times of a wide directory needed a poll of every set.
In the run of 0.5.0 on 11,340 mounts, directory times cost 4.6 of 23.8 server requests for a publish (`get_directory_time` 2.9, `poll_directory_time` 1.0, `touch_directories` 0.7), and saturated one leader.
On one machine they cost 7.6 of a publish's 23.1 kernel requests, each with a read of `/proc`. A caller that the mount could not see paid 88 to 96 server requests for a publish on 12 sets, and `os.makedirs` 27.

Exact times must ask every set that may have changed the directory: without synchronized clocks, a set cannot tell a change just before a `stat` from one just after it.

## Other options

| Option | Result |
|---|---|
| Times may lag by 0.4 s | It saves 24% of the mounts' CPU time (measured with a prototype), but Python's importer and `git` would miss an acknowledged change |
| Eight collector sets poll for all waiting directories, 10 times a second (a [prototype](#collectors) exists) | Exact, with at most 80 polls a second at a leader. But a `stat` waits up to 0.1 s and for the slowest set, and each walk still needs a look at its caller |
| The home logs a bound 0.4 s ahead, and sets need a permit to change the directory before it | No clock is compared. But each step of the bound makes every mount read it again, and each set asks for a permit: two more requests for a publish at 5 publishes a second and mount. A failover of the home stops all writers |
| Each change sets the time 0.4 s ahead, so whoever knows a recent change can answer | Final at once, and needs no state. But a mount still needs one request for each directory and 0.4 s |
| The home samples the sets to learn whether the directory is still changing | With 133 sets and 10 changes a second, 40 requests for each change |

Collectors would bound a leader's load, but not the cost of `busy-wide-directory-polls-every-set`: 8 collectors with 10 polls a second on 12 sets are 960 requests a second, and each of a publish's permission checks would wait for one.

## The three designs

Server requests for a publish in that test: 12 sets, 6 mounts, 8 directories, one run each on a busy machine.

| Design | Commit | Plain | With `os.makedirs` | Invisible callers | Wrong answers |
|---|---|--:|--:|--:|---|
| 0.5.0 | | 5 | 27 | 88 to 96 | None |
| Running ahead | 6e64eef7 | 10.0 | Not recorded | 21.8 | Lasting; see below |
| Stepping back | 9b0c3813 | 7.6, 9.6 | 10.3 or 11.6 | 10.3 or 11.6 | The times go back once |
| **Exact** | 085de78f | 5.8, 6.5 | 22.2 | 88.1 | None known |

The first two cost more in the plain case, because frequent walks made a directory busy, and at 4 changes a second it kept leaving that state.

### Running ahead

"Busy" is a state that the home logs, under an ordinary read lease. A client then reports the current time and 50 ms without a request, and a writer's kernel caches that.
The sets report changes at times that the home assigns, 25 ms apart. After 0.3 s without a report, the home stores its own time, so that no time goes back. An outage also made a directory busy, which removed the resolution of callers' paths.

All of its own tests passed. A model that tested it independently found these, each absent from 0.5.0. They are now tests of the exact design.

| Test | Result | Cause |
|---|---|---|
| `make-skips-rebuild-after-job` | A source that was edited 0.1 s after the last change was older than the directory, for good, in 10 of 10 rounds | The stored time was the end of the busy state |
| `outage-makes-old-directory-look-new` | The time became that of the end of an outage | The same |
| `failed-change-replaces-directory-mtime` | 40 failed calls of `rmdir` replaced a time that `tar` had set | An attachment counted as a change |
| `busy-directory-stat-misses-change` | 1,750 of 2,000 calls missed a create, and 419 went back within one thread | The kernel's cache. It keeps the first of two concurrent replies |
| `tar-fails-after-job` | "File changed as we read it" in 10 of 10 rounds | The times were not yet final. |

With servers' clocks 20 ms apart, mounts also disagreed for good on the final time, by up to 19 ms. Python's importer, `git status` with its untracked cache and `rsync` were right.

"Never lag", "never go back" and "no lasting error" cannot all hold without asking the sets: whoever reports the current time cannot know that the last change has passed.

### Stepping back

The busy time has no lead and no kernel cache, and is never stored. At the end of the busy state the times go back to those of the last change, by up to 0.5 s. Each later change still exceeds every reported time, as far as the clocks agree.
`opendir` waits until the directory changes again or its times are final, and `stat` waits in an outage. It passed all five tests above, once each, but had no independent tester.
It was rejected because times must not go back. One defect is known: with a set's clock 0.3 s ahead, the first busy time can equal the last exact one, so three of its scenarios fail. The lower bound in `report_times` lacks a step of 1 µs.

### Exact

- **A walk needs only the lease on the permissions,** also that of a `stat` of a file in the directory. So the approximate times are gone, with their polls and their leases of 450 ms.
- **A read acquires the share lease from the attached sets alone.** Each was attached for a change, so that costs at most two requests for each change, whatever the number of sets. The list is only in the leader's memory: logging it would cost a commit for each attachment.
- **Short leases lead to polls.** An acquisition delays writers and makes every set attach again, so its delay doubles while the leases last under 1 s. That replaces the sets' lists of recent writers.
- **The home orders `utimensat`** by holding the lease during it, instead of two polls by the client.
- **A sole writer needs no term.** If its set is down at the recall, the next acquisition adds 1 µs.

## Collectors

A home sends at most 8,000 polls a second, but every home can do so, so a set can also get that many. A prototype, "Poll the shares of busy wide directories through eight collectors", bounds that by 80 a second. It is not in the product: only the simulator has run it.

The home keeps its two rounds, and sends each to the owner of one of 8 slots, chosen by the directory's id. That set polls all share holders for all waiting directories in one request, at most 10 times a second.
After a pause it starts two polls at once, so a lone `stat` does not wait for the period.

In the simulator, with 3 sets and 100 directories that each alternate a create and a `stat`, 8,000 to 10,500 calls in 10 s caused 303 to 309 polls of a set (3 seeds). The scenarios of directory times pass with 8 seeds each.
The polls without collectors were not counted in that scenario.

Its costs, by reasoning: under load a `stat` waits for two periods, as does each permission check of an invisible caller. An undecided intent in one directory delays the others in its poll.
