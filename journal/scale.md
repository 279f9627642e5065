# What broke at scale

[docs/scale.md](../docs/scale.md) has the setups and the final figures. This page has the attempts. Most were run once,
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
won the election. Warm connections to followers, or TLS session resumption, would shorten the stall. Neither is built.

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
   contains such a machine. Moving leadership away from a saturated server is the likely remedy, and is not built.
2. **Smaller packets.** With 34 sets a connection carries few requests at once. The tunnel processes used about as much
   CPU as ShoalFS did, on leaders and on clients. Four client machines alone on 102 servers reached 12,600 each, against
   7,600 each for 17, so the client machines are not the only limit.

An open loop at 2,000 a second for each set had p99 of 2.4 to 5.2 s when it started in new directories, against 151 ms
in widened ones. A new directory takes its whole load on one set until every set has answered the widening.

## Work that grows with the number of sets

- Leaders form a full mesh on first use. On one machine that is up to 110,000 handshakes for 333 sets, and the first 10 s of
  load ran at 443 publishes a second with p99 of 16 s.
- Each set reports the times of the wide directories that it changed to their home sets every 400 ms. In the two growth
  runs, with a few hundred busy directories, that was 1.9 million requests beside 12.6 million mutations of names.

## Balance

Slots are balanced, not bytes. With 400,000 files in 1,000 directories of skewed size on 11 sets, the worst set was 46%
from the mean, against 0.8% with always-wide directories. Not fixed: a lower widening threshold would shrink it, and so
does more data. [directory-layouts.md](directory-layouts.md) has the other side of that choice.

## Mistakes in the experiments

- The first run of 20 million files used 64 bytes of content, and slowed from 24,000 to 6,600 creates a second within
  132 s. Such content is smaller than its log entry, so the cleaner copies every blob, and its index lookups took half
  of the event loop. The run was repeated with empty files. The slowdown with tiny files remains.
- That run's restart of the leader alone killed nothing because of a wrong option, so its figure was discarded.
- After `rm -rf` of 2 million files, a clean fsck still counted one entry. It counts an entry until the intent that
  removes it is resolved, which eight of eight `rmdir` calls reproduced. The experiment now waits for that. The long
  run was not repeated.
- The comparison of rates in a large directory verified 2 million files after each round and timed out on the idle
  machine. That led to `--defer-verification`.
