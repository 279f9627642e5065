# What broke at scale

[Another page](scale-figures-before-0.4.0.md) has the setups and the final figures. This page has the attempts. Most were run once,
and on a busy machine, so only large differences mean anything.

## Index rewrites under a light load

`rm -rf` of 2 million published files ran at 170 to 230 files a second. The first guess was the busy machine, but a
higher scheduling priority gave no more than that. `top` then showed seven servers at 48% to 91% CPU, and `perf` put
61% of it in RocksDB compaction. The index directory held table files of 1 to 180 KB, one each second.

Below 4 MiB/s of log, the engine counted as idle. It left its mostly dead segment every second, and each pass that frees
space flushes the index. Four flushes trigger a compaction, which rewrote the whole level of 100 MB. A large cluster
at a moderate load is in this state on every server.

Now only one interval in 30 may free small amounts while anything is logged. The cost is that space is freed later
under a continuous light load. The gain was not isolated: the next run used files without a rename, which need one
commit instead of two. It removed 1,000 files a second, with 23% to 51% CPU on the three servers of the active set
and at most 2% on the others.

## A probe storm with 12,000 connections

| Run | Offered a second | Steady p99 | Longest outage | Longest stall |
|---|---|---|---|---|
| 4 client processes that start at once, idle machine | 6,000 | 74 s | 54 s | 61 s |
| With the changes below, 24 processes that start in turn, busy machine | 2,400 | 187 ms | 2.9 s | 6.2 s |
| The same code, 17 client machines | 2,400 | 168 ms | 6.1 s, before the kill | 9.1 s before the kill, 1.8 s after it |

A client whose leader was silent for 200 ms probed all three members about every 50 ms. A queue of handshakes causes
that silence, the probes triple the handshakes, and the overload sustains itself. The silence limit is now four times
the last probe's round trip, between 200 ms and 2 s, and a search slows down after 600 ms.

This diagnosis comes from reading the code, and the rows differ in more than the fix. The first run also had thousands
of handshake threads in each client process. With 24 processes started at once, one failed to connect within 15 s on
the busy machine.

On several machines, the followers already had 11,981 and 4,129 connections from earlier searches. The one with fewer
won the election. With tickets and standby connections ([transport.md](transport.md)), the same experiment waited
0.81 s after the kill and 1.6 s at first. The two were not measured apart here. One operation of that run waited 3.7 s near the
end, probably behind the cold reads of the processes that were already verifying. Faster elections then gave 0.70 and 0.78 s.

## A leader that finished nothing

On 102 machines, 34,000 closed-loop sessions collected at one slow set, and operations stalled for 55 s. In 19 s its leader
received 835,000 mutations and 575,000 probes, and synced 168 times. Its 64 MiB of pending proposals were full, so it refused, and
each client repeated its request within 100 ms. Every iteration of the event loop read all sockets, but applied only 256 KiB of log.

Three changes, measured only together: a backlog gets as much time as the rest of the iteration, up to 50 ms; a refused request backs
off to 4 s; and a leader that answers only probes is probed down to once a second. `shoal bench publish --clients 60000 --duration 8` on
three servers (busy machine, tmpfs) finished no publish in its 8 s before them, and was killed after 22 s. After them every publish finished, the
last after 13.8 s. That is still a quarter of the rate with 2,000 sessions. On 102 machines the longest stall with 34,000 sessions fell to 6 s, in a build that also had leader placement.

Probes still add load to the slowest set: 14,000 a second beside about 17,000 requests. Asking only the followers would remove that, and is not built.

## The configuration store's second election

It occurred in three of three starts of 1,000 servers. In the one whose logs were read, it came at the end of the
start, about when the volume is created. The leader then encoded and encrypted the whole layout for every server in one
iteration of its event loop. It now pauses for 1 ms after every 256 KiB. Afterwards there was one election in a start on
the busy machine, and one in a start on 100 machines. The stall itself was not timed.

## Moves

- **Rate limit.** It applied only between batches of 1 MiB, and not after the last one, so a small move ignored it.
  Batches now hold a tenth of a second's bytes, the last one counts, and a new limit ends the wait.
- **Concurrency.** Growth from 133 to 146 sets started about ten moves to each new set at once. The limit is now two.
  With all moves at once, p99 rose 11 times (143 to 1,594 ms, busy machine, tmpfs, 2,000 operations a second). With the
  limit it rose 2.15 times (idle machine, disk, 4,000 a second). The setups differ, so this only suggests the gain.
  The cost is more configuration versions: 426 after two growth steps.

## Throughput at 102 machines: a miss

| Attempt | 12 machines, median of 8 | 102 machines | Of linear |
|---|---|---|---|
| 6 threads on each client machine, narrow directories at first | 18,700 | 117,300 and 113,800 | 0.74, 0.72 |
| Directories widened beforehand | 22,100 | 129,000 | 0.69 |
| 2 threads, for more requests in each TLS record | 21,400 | 96,500 | 0.53 |

Two effects were seen, and their shares were not separated.

1. **The slowest leader.** In the first and third attempts, p99 reached 3 to 4 s while the median stayed under 100 ms:
   the sessions collect at one set. The two leaders that drew the most probes ran on machines with 16% and 9% of their CPU
   time stolen. One of the eight small clusters of the third attempt reached only 8,800. A large cluster nearly always
   contains such a machine. Moving leadership away from a saturated server seemed the likely remedy.
2. **Smaller packets.** With 34 sets a connection carries few requests at once. The tunnel processes used about as much
   CPU as ShoalFS did, on leaders and on clients. Four client machines alone on 102 servers reached 12,600 each, against
   7,600 each for 17, so the client machines are not the only limit.

An open loop at 2,000 a second for each set had p99 of 2.4 to 5.2 s when it started in new directories, against 151 ms
in widened ones. A new directory takes its whole load on one set until every set has answered the widening.

### Second round: still a miss

| Build | 12 machines, median of 8 | 102 machines | Of linear | p99 at 102 |
|---|---|---|---|---|
| Tickets only, 12 s runs | 19,700 | 60,700, with one slow leader; 138,400 later, with 3 threads | 0.36, 0.83 | 6.6 s, 0.52 s |
| Leader placement, the overload changes, the retry cache and other CPU work | 27,200 | 158,500 | 0.69 | 0.48 s |
| A later build, three rounds | 28,900, 30,300, 26,600 | 161,300, 158,800, 160,200 | 0.66, 0.62, 0.71 | 0.32 to 0.36 s |
| The same, small clusters with 51 threads on each client machine | 22,500, 23,500, 22,100 | The same | 0.84, 0.79, 0.85 | |

Placement made the large cluster repeatable, but the guess that it would fix the ratio was wrong: cheaper requests help most where
they arrive in batches. What grows with the set count:

- **Packets.** A leader's machine handled 87,000 TCP segments a second for 7,200 publishes at 12 machines, and 107,000 for 4,700 at 102. It used
  1.0 and 1.4 cores outside the server process, whose loop thread was about 80% busy in both. The last row isolates this, though its 51 threads on 8 cores
  also cost the clients something. Holding requests back to batch them was not tried: a connection carries one every 6 ms, so it would add that much latency.
- **Retry records.** Each set sees every session, rarely, so each mutation read its record from RocksDB: 11.7% of the leader's thread
  at 102 machines against 4.5% at 12. With a cache of sequence bounds, and the other CPU work, it is 2.3% against 1.4%. A local comparison of the cache alone
  was inconclusive, because the loop spins.
- **Renames across sets.** 25% of the publishes at 4 sets and 32% at 34, so 3.5 against 3.65 requests for each: 4%.

## Work that grows with the number of sets

- Leaders form a full mesh on first use. On one machine that is up to 110,000 handshakes for 333 sets, and the first 10 s of
  load ran at 443 publishes a second with p99 of 16 s. A later build, with tickets, averaged 4,000 over the first 20 s.
- Each set reports the times of the wide directories that it changed to their home sets every 400 ms. In the two growth
  runs, with a few hundred busy directories, that was 1.9 million requests beside 12.6 million mutations of names.

## Balance

[placement.md](placement.md) has the planner that evens out bytes. On 146 sets under the main job it showed two more things.

- Leveling did not start in the first run. Any set without a leader restarted its delay, and there was one election. With that removed it started in both later runs.
- It chases short-lived data when sets are tiny. With 42 MB a set, sets held 86% to 114% of the mean while leveling. 24 s later the mean was 36 MB,
  presumably as deleted large files were freed, and they held 72% to 120%. With 76 MB a set they went from 83% to 121%, to 92% to 108%.

## Mistakes in the experiments

- A script erased the cluster while a load was still verifying, and created a new volume at the same addresses. The load reported 23,960 missing
  files. Clients now check the volume id.
- One growth run killed no leader, because the chosen machine had none. Its p99 was 83 ms before and 77 ms during the growth.
- The first run of 20 million files used 64 bytes of content, and slowed from 24,000 to 6,600 creates a second within
  132 s. Such content is smaller than its log entry, so the cleaner copies every blob, and its index lookups took half
  of the event loop. The run was repeated with empty files. The slowdown with tiny files remains.
- That run's restart of the leader alone killed nothing because of a wrong option, so its figure was discarded.
- After `rm -rf` of 2 million files, a clean fsck still counted one entry. It counts an entry until the intent that
  removes it is resolved, which eight of eight `rmdir` calls reproduced. The experiment now waits for that. The long
  run was not repeated.
- The comparison of rates in a large directory verified 2 million files after each round and timed out on the idle
  machine. That led to `--defer-verification`.
