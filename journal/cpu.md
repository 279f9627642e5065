# CPU time of a publish

A durable 4 KiB publish through the library (`shoal bench publish --clients 1000`, 12 servers) cost 379 µs of CPU time,
counting the client and three replicas. The target is 250 µs. Each leader's event loop bounds the peak rate.

## Method

On a shared 32-core virtual machine, consecutive runs of one executable gave 336 to 483 µs. Variants therefore ran at
the same time, each on its own cluster of 6 servers with 500 sessions, for 4 s. Their ratios then repeated within about 3%.
"Idle machine" figures are alternating runs of 3 s on 12 servers. The machine has no hardware counters.

## What a publish did

| For each publish | Count |
|---|---|
| Requests and log entries | 3.5: create, write, rename, and a second step and a resolution for the quarter of renames that cross sets |
| Keys that reach RocksDB | 4: entry, inode, blob location, extent. Temporary names and intents already died in the write buffer |
| Allocations | 560: 122 in the client, 210 in the leader, 114 in each follower. Now 318: 115, 110 and 47 |
| Bytes allocated in the leader | 84 KB, now 57 KB |

| One profile, loaded machine | µs | Of that in the kernel |
|---|---|---|
| Client | 123 | 40 |
| Leader's event loop | 146 | 28 |
| Both followers' event loops | 113 | 20 |
| Log writers and RocksDB, three replicas | 87 | 35 |

`operator new` alone had 41 µs. With 1,000 requests in flight, whatever a request allocated has left the CPU's caches by the
time it resumes.

## Kept

| Change | Before, µs | After, µs |
|---|---|---|
| Requests and commands in inline arenas; requests and replies passed by reference; index reads that return views; a retry check that parses two varints; insertion hints for the memtable (one commit, not measured apart) | 397, 424, 381 | 347, 372, 329 |
| The same, leader's loop only | 127, 131, 120 | 101, 103, 94 |
| Write buffer partitioned by table, and fewer rebuilds of the key filter; all event loops | 225, 233, 224 | 218, 229, 215 |
| Locks in a hash table, and decision ids compared inline | 289, 292, 291 | 282, 291, 289 |
| Silence checks on a shared 10 ms tick; client only | 88, 84, 87 | 78, 79, 78 |
| tcmalloc for mimalloc | 289, 299, 291, 290 | 284, 285, 281, 276 |
| The same, idle machine, median of 8 and of 4 runs | 312 | 297 |
| The same, for each operation of `mixed` | 489, 450 | 423, 408 |

The partitions were built for latency. Growing the write buffer's one hash table stalled a loop for 10 to 31 ms, and a scan
of a small table, which ordered every buffered key, for 14 to 21 ms.

Each session polled each set's silence every 100 ms, so 1,000 sessions had about as many timers as publishes, and each woke its thread.
The same timers were suspected of the 1.5 to 1.8 ms that open-loop clients had used for an operation at low rates. They were
the smaller part. At 1,000 publishes a second (one run), a client used 1,168 µs before the new spinning policy and the
first changes above, 584 µs after them, and 529 µs with the shared tick.

tcmalloc costs an idle server 3 MiB more. Earlier comparisons had missed its gain in the noise of consecutive runs.

## Not kept

| Attempt | Result | Why not |
|---|---|---|
| Writing large index batches as table files and ingesting them (commit 74ca510) | Background threads 45, 40, 41 µs against 50, 51, 46 | RocksDB 7.8 ignores a failure to reserve the file's number and then fails an assertion. A test on a full disk aborted at the first try |
| ThinLTO | 309, 290, 313, 313 against 311, 296, 302, 322 | Within the noise. Calls are not the cost |
| Static RocksDB and Protocol Buffers | Idle machine, medians: 300 against 312 with mimalloc, 293 against 297 with tcmalloc | Too little to give up Debian's updates of both |
| jemalloc | 310, 293, 303, 315 against 311, 296, 302, 322 | tcmalloc was better |
| Huge pages for the heap | 305, 312, 302, 295 against 289, 299, 291, 290. Idle machine: 296 to 341 | Slower |
| A longer decommit delay in mimalloc | Idle machine: 297 to 340 against 281 to 327 | No gain |
| Log and blob caches of 2 MiB, to reuse buffers while they are warm | 299, 316, 305 against 310, 333, 313 | Recent files would be read from disk |
| 4 threads for 8 in the load generator | Idle machine: client 69 to 78 against 83 to 99; in all 280 to 312 | It changes the measurement, not the product |

Several requests in one log entry, and pooled coroutine frames, were not built. The bookkeeping of an entry is a few µs of a
publish, and tcmalloc's free lists already are such a pool.

## Compaction

Runs of a few seconds hardly compact. While a set grew past 9 million tiny files, RocksDB's compaction took 56% of the servers' CPU
time. A model of that load at 1/16 of its size (3.75 million random keys, a flush after each batch, loaded machine) gave:

| Compaction | Write amplification | µs for a written key | µs for a read | µs for a short scan |
|---|---|---|---|---|
| Levelled, 4 tables in level 0 (kept) | 8.6 | 11.1 | 26 | 52 |
| 8 tables in level 0 | 7.0 | 9.1 | 26 | 63 |
| 8 tables, and levels that grow 5 times | 6.4 | 8.9 | 27 | 69 |
| Universal | 3.8 | 5.0 | 28 | 75 |

Each saves background time at the cost of scans, which run on the leader's event loop. Universal compaction also needs a second
copy of the index, which a nearly full disk does not have.

## Result

The target is missed. On the idle machine, before the shared tick and with the changes of commit.md and rename.md, a publish took
297 µs (273 to 311) at 37,400 to 44,900 a second, against 385 µs (354 to 405) at 26,600 to 30,600. With everything, simultaneous runs on the
loaded machine gave 323, 316, 274 and 353 µs against 428, 422, 354 and 478, a ratio of 0.75.

The kernel's socket, scheduler and disk paths and TLS take about 100 µs. The rest is flat: no function of ours has more than 1.5%.
The next steps, with their shares of the profile: one extent record for a run of small blobs (about 10 µs), resolutions that travel
with other requests (about 10 µs), and fewer coroutine levels in the client (about 1 µs each).
