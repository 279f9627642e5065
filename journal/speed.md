# Speed of small operations

All runs: a 32-core KVM guest with one virtio disk, 12 servers, 4 mounts, defaults unless stated, 4 KiB files in one wide
directory. Variants alternated, three rounds of 1.5 s each; cells give the range. docs/performance.md has the final
figures and the peers. Later work is in [commit.md](commit.md), [directory-lock.md](directory-lock.md),
[rename.md](rename.md), [cpu.md](cpu.md) and [stream-latency.md](stream-latency.md).

## Rooflines

Measured on that machine: a synced 4 KiB overwrite takes 0.13 ms with one writer, 0.24 ms with three and 0.45 ms with
twelve (26,600/s in all). Waking a thread on another core costs about 50 µs.

| Path | Arithmetic | Bound |
|---|---|---|
| One commit | 0.24 ms of sync and 6 wakeups | 0.54 ms; 0.24 ms with no wakeup |
| One thread's publish, library | 3 commits on one set, 4 across sets | 1.6 to 2.2 ms; 0.7 to 1.0 ms |
| Create through one mount in one directory | The kernel's lock covers a lookup and a commit: 13 wakeups and 0.45 ms of contended sync | 900/s; 2,200/s |
| Publish through one mount in one directory | And two lookups and 1.3 commits more under the lock | 370/s; 950/s |
| Publish, library | The leader's event loop, at about 100 µs a publish | 10,000/s a set |

The mount was bound by serial wakeups and syncs under the kernel's lock, not by our CPU time. MooseFS pays one unreplicated
sync for a rename or unlink, where we paid one or two replicated commits. Since then, creates commit outside the lock, a
mount's rename across sets commits on both in parallel, and a commit has fewer wakeups. The
[rooflines of 0.2.1](release-0.2.1-figures.md#rooflines) reflect that.

## Spinning and batching for the minority

| Spin, minority delay | 1 thread, library, p50 ms | Publishes/s, 4 mounts | Creates/s, 4 mounts | CPU a create, ms | CPU a publish at 256 sessions, µs |
|---|---|---|---|---|---|
| Neither | 2.36–2.49 | 940–973 | 2,153–2,232 | 2.3–2.4 | 501–513 |
| Minority delay 4 ms | 2.26–2.49 | 971–1,007 | 2,198–2,325 | 1.9–2.0 | 447–477 |
| Spin 500 µs | 1.85–2.05 | 1,224–1,312 | 2,587–2,768 | 5.2–5.4 | 499–505 |
| Both (default of 0.1.0) | 1.67–1.87 | 1,243–1,330 | 2,733–2,868 | 3.7–3.8 | 430–463 |

The minority delay was expected to relieve the shared disk; it mostly saves CPU. Spinning buys 30% for twice the CPU at
light load. The first spinner ignored how busy the thread was, and raised the CPU of a publish at 256 sessions from
467–496 µs to 757–794 µs (400 µs of spin) and 911–1,007 µs (1,500 µs), for at most 20% more throughput. 100 µs gained
little: 761–917 against 745–889 publishes/s through mounts. Threads then spun only while under 20% busy; commit.md has the present rule.

## Temporary names

With 1,024 sessions: `NAME.tmp`, which stays on one set, gave 34,274–41,634 publishes/s at 296–346 µs of CPU. Random
names, which cross sets three times in four as all names did before, gave 28,268–30,666 at 364–410 µs.

## CPU

The target was 250 µs a publish. The profile is flat and dominated by cache misses: allocation 11%, copies and
comparisons 9%, applying entries 20% (a third of it index reads), RocksDB's background work 7%, TLS 3%, and the kernel's
socket and scheduler paths for most of the rest. jemalloc and tcmalloc matched mimalloc within the noise (251–275 µs of
server user time, loaded machine), as did huge pages for the heap. [cpu.md](cpu.md) continues this
work with a better method.

## Tail latency

At an offered 15,000 publishes/s from 256 sessions, p50 was 10 to 14 ms, and p99 was high in every second, not in bursts.
We guessed that zero-filling the next log segment delayed the syncs. It does not:

| Zero fill | p99 ms, three runs of 8 s |
|---|---|
| As it is | 75, 61, 93 |
| Off | 58, 104, 72 |
| Synced after each 512 KiB | 66, 129, 166 |

A commit takes about 3 ms at that rate, with twelve logs on one disk and one frame in flight in each, and about 165 of
the 256 sessions are then busy, so arrivals also queue for a session. commit.md has the causes that were found later.

## Not built

| Idea | Why not |
|---|---|
| A write lease on a whole directory | A way past the kernel's lock ([directory-lock.md](directory-lock.md)) for a single writer, and of no use in a shared directory. Not attempted |
| io_uring for the log | Linux AIO does the same job; see commit.md |
