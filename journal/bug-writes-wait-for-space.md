# Writes to a full set waited without a bound

A model that tested space independently found `candidate-withholds-enospc`. In the promise checker's fault `full-disk`, a write waited 89 s.

| Cause | Fix |
|---|---|
| A write waited for every compaction candidate, and one that keeps changing is never compacted | It waits only for chunks whose last change preceded it |
| Later writes took the freed space, while new unlinks kept more of it expected | Writes of 64 KiB or more are admitted in order, and keep their position when repeated |
| Nothing ended a wait. A striped write is fenced after 10 s, and its next requests began a new one | Requests carry the age of their call, which fails with `ENOSPC` after 40 s |

| Failed attempt | Result in the checker |
|---|---|
| Ordering small writes too | Lock holders waited in turn, and a load from a mapping took 56 s |
| 40 s for each request | A striped write took 103 s |
| The leader recognizes a fenced write by its session, inode and epoch | A write that waited on several requests in turn took 99 s |

**Cost.** A write fails after 40 s even if a move has restarted the grace period of the files that it waits for.

**Split writes.** `shoal_check_promises run --faults full-disk` still failed in 2 of 2 runs on a saturated machine: four writes of several MiB took 52 to 64 s,
against its limit of 49 s. The 40 s started again for each part of a call. All parts now carry the call's start time. After a WRITE of over 0.5 s, a mount reads
the thread's count of write calls from `/proc`, which tells the call's next WRITE from the next call.

**Restarts.** The next run had a `shoal_pwrite` of 49.5 s, and a create, write and close of 51.6 s, which the checker times together. A request carried the age that its call had at
its first attempt, and the leader added the time in its queue. But it dropped a waiter after 2 s, while a client's backoff reaches 4 s. So after about 15 s of waiting, a request lost its position
and its age, with no failover. The 40 s also restarted at a new leader, at each set that a create tried, for a defragmentation, and for each batch of appends.

Now every attempt of every mutation carries the current age, and a waiter is kept for 5 s. A backoff ends with the 40 s, after which a call no longer waits behind others.
A batch of appends has the age of its oldest, and its timeout fails only those of that age.

**The checker.** One run then passed, and one had mount writes of 64 and 68 s. The checker repeats `pwrite` after a short count, which is the documented result after 40 s, and timed both calls as one.
It now applies its unchanged limit to the longest of them, and times the filler's create apart from its write. That record did not show where its calls ended, so this cause is inferred.
The next run passed, and showed two such repeated writes, whose longest calls took 40.0 and 40.1 s.

**Cost.** An abandoned request keeps its position for 5 s. An outage counts towards the 40 s. A queued append is sent again every 2.5 s, without a backoff.

**Open.** The 40 s start again for each part of a `splice`, an asynchronous write or the write of a caller that the mount may not trace.
`storage/splice-restarts-wait-for-space` and its variant `io-uring` are expected failures.
The checker allows 34 s where the documents allow 40 s, which leaves 9 s for load.

**Tests.** That script, `SpaceWaitQueueTest`, `storage/failover-restarts-wait-for-space`, whose calls still waited after 75 s and now take 40 to 43 s,
and `storage/split-write-restarts-wait-for-space`, whose write took 113 s before the fix.

| Row | Verdict |
|---|---|
| K48, and the contradiction about what a full set accepts | The documents were wrong or incomplete, and now agree. Renames and truncations use the reserve. The 34 s are a limit: a shorter time would free a file that a silent client has open |
| K24 | A limit; see bug-long-suffix-blocks-rebuild.md. It needs two faulty members of one set |

## Changed tests

Each still fails on 7691dfe.

| Test | Why | Change |
|---|---|---|
| `namespace/handoff-to-full-set` | Moved records now need space, so the move was cancelled before its handoff | The destination keeps room for 100 files' records, but not for the status file. One attempt must finish the drain |
| `defragmentation-overfills-disk`, `defragmentation-burst-deposes-leaders` | Without write buffering, a thread had one chunk in flight | One thread for each chunk |
| `shared-file-system-overfills` | The same, and a loaded machine filled 1 GiB too slowly to overshoot | 16 threads write 8 MiB at a time to 640 MiB |
