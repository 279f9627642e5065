# Replying from the caller's CPU, and what did not speed up renames

The reply thread has been removed, and spinning is off by default: see [mount-cpu.md](mount-cpu.md). Commit c8eec84 has its last version.

## Problem

One thread's publish took 2.13 ms against a goal of 1.79. Through 4 mounts, rename, unlink and mkdir reached 39% to 55% of
their roofline. We guessed that the lookups under the directory lock cost 130 to 160 µs each at the server. They do not.

A preloaded library timestamped every read and write of `/dev/fuse`, `send`, `recv` and AIO call of all processes under
`shoal bench`: a 32-CPU KVM guest, Linux 6.18, 12 servers on one disk, 0.5 s of each load. Mean µs for one operation:

| Part | Rename, 64 threads | Unlink, 64 threads | Mkdir, 64 threads | Publish, 1 thread |
|---|--:|--:|--:|--:|
| From a reply to the next lock holder's first request: two wakeups | 149 | 132 | 164 | |
| From a reply to the same caller's next request: one wakeup | 2 × 72 | 65 | 75 | 15 × 66 |
| Lookups at the server | 2 × 91 | 91 | 79 | 3 × 57 |
| Requests answered by the mount; 57 of it reads `/proc` in MKNOD | | | | 86 |
| Commits | 750 | 577 | 668 | 3 × 403 |
| Total | 1,225 | 865 | 986 | 2,456 |

An unlink on one set, in another trace, took 591 µs: 29 to reach the leader, 80 until its write (17 at the tenth percentile; the
rest mostly waits for the previous frame), 302 for the sync, 149 until the follower had answered and the entry was applied, and 30
back. One on two sets took 767. A sync takes 236 µs under one thread and 312 to 397 under four mounts, whose servers share one
flush queue and one interrupt CPU.

So one thread spends 40% of its time being woken, and four mounts spend two thirds of theirs in commits, which get slower as
anything else gets faster.

## One caller

A wakeup across CPUs costs the waker 16 µs and the caller 20 to 50 more.

| Option | Result |
|---|---|
| Keep the caller's CPU from halting, with a `SCHED_IDLE` busy loop | 36 µs a wakeup instead of 41 (medians). The interrupt is the cost, not the halt |
| A `SCHED_IDLE` thread writes the replies, wherever it runs | 0% to 5%: the scheduler keeps the caller on its own idle CPU |
| That thread migrates to the caller's CPU, which it looks up every 32 replies | About 15 µs a wakeup, and `stat` 31% to 53% faster. Publishes in a wide directory lost 4% to 6% |
| It also looks the CPU up during each commit, and takes no reply meanwhile (chosen) | Below. Without the lookup during commits: 445 against 519 publishes/s, one run on a busy machine |
| Make the event loop `SCHED_IDLE` | Rejected on paper: a caller that computes would stall the whole mount |
| Change the caller's affinity around the reply | Rejected on paper: it can fork before the affinity is restored |

Idle machine, three clusters. For the rates, variants were switched every 48 ms under one small load program; equal settings
then differ by about 2%. Cells list the clusters in the same order. The programs ran twice on each, and give the range.

| One thread | Event loop replies | Reply thread |
|---|---|---|
| Publish, p50 ms (`compare.sh groups=serial`) | 2.49, 2.39, 1.93 | 1.74, 1.77, 1.56 |
| Create, p50 ms | 1.69, 1.61, 1.16 | 1.20, 1.16, 0.98 |
| Publishes/s, narrow directory | 431, 486, 365 | 477, 571, 461 |
| CPU for each, ms | 7.9, 7.0, 9.8 | 9.3, 7.5, 9.1 |
| Publishes/s, wide directory | 420, 480, 379 | 419, 453, 386 |
| CPU for each, ms | 10.3, 9.2, 11.0 | 12.0, 10.9, 12.5 |
| `stat`/s | 2,955, 2,961, 2,588 | 4,264, 4,581, 3,451 |
| The same with 0.3 ms of computation for each | 1,395, 1,417, 1,248 | 1,527, 1,662, 1,406 |
| `tar -x` of `/usr/include/linux`, ms | 2,428 to 2,836 | 2,182 to 2,455 |
| `grep -r` from another mount | 409 to 515 | 345 to 441 |
| `ls -lR` from a third | 292 to 450 | 266 to 311 |
| `rm -r` | 476 to 578 | 473 to 539 |

The latency goal is met narrowly: three more runs, with the longer spins below, gave 1.70, 1.97 and 1.95 ms.

A wide directory gains nothing here and pays 15% more CPU. Its eight servers sleep between commits, and traces showed the
scheduler waking them and the caller on shared CPUs, so the thread kept migrating. This kernel has a nonstandard
`sched_vcpu_pack` setting. Other kernels, physical machines and remote servers were not measured.

Loads of 64 threads do not use the thread, and stayed within 2%. Beside 16, 36 and 80 threads that compute in bursts, one
caller's slowest `stat` took 6 to 15 ms with it and 7 to 15 without. The event loop's copy cannot help in two cases, which those
runs did not show: the thread is preempted inside its `write`, or while it holds a lock of the memory allocator. It is not pinned, so
that an idle CPU can then take it.

With the mount, a caller of `fstat` and a busy loop confined to one CPU (two runs of 2.5 s), the slowest call took 7 to 10 ms,
against 7 on 0.2.0. The exit after SIGTERM took 0.7 s instead of 0.02 or less. On two idle CPUs the mount used 1.5 cores instead
of 0.95, so a quota of one core would throttle it; that was not measured.

## Many callers

Change in rate through 4 mounts with 64 threads, each option by itself. **None was kept, and rename and unlink still miss their
goals.** Commit 2659bc7 has the first two.

| Option | Rename | Mkdir | Cost, or why not |
|---|---|---|---|
| The reply thread for all callers | +3%, 0%, +8% | +5%, 0%, -1% | 22% to 32% more CPU. Each operation has a new caller, and a migration takes longer than its lookup |
| Spin 2.4 ms while the mean wait is under 0.6 ms | -2%, +5%, +2% | +1%, +3%, 0% | 3% to 13% more CPU |
| Always spin 0.8 ms, whatever the hit rate | +3%, -4%, +3% | +3%, -2%, +2% | Noise |
| No pause in spinning after contention | +1%, -2%, +2% | +1%, -2%, +1% | Noise |

One cluster each, on a busy machine, where equal settings differed by up to 5%:

| Option | Rename | Mkdir | Note |
|---|---|---|---|
| Answer the lookup of the new name without a server | +6% | +4% | Incoherent. It bounds what a lease on that name or a prefetch could gain, so neither was built |
| Send to the server before reading `/dev/fuse` again | +1% | | |
| `PAUSE` between polls; keep spinning threads off the disk's interrupt CPU | 0%; +1% | | |
| Replicate to the follower that has nothing in flight | -3% | -2% | The leader's own log is still busy |
| AIO write, then AIO sync, which runs on our CPU and not the interrupt's | -4% | +1% | |
| The same through a clean file, which skips the inode write | 0% | +4% | Not durable on every file system |
| A second sync beside the first write of each tick, to write the inode early | -4% | +1% | |

Rejected on paper: a prefetch for the threads that wait for the lock cannot prove that a thread's next lookup belongs to the same
system call. `FUSE_NOTIFY_INC_EPOCH` would end kernel entry timeouts without the parent's lock, but those timeouts still have no safe
bound (mount.md). What remains is several frames in flight (commit.md), at most about 60 µs a commit on each replica, and a disk
for each server.

## A lease on a name that its holder changes

Repeating a rename run on the same files made it a quarter slower. The kernel's lookups before each rename counted as reads, so the
mount got a lease, and its next rename waited for its own recall. A rename or removal now resets that count. 64 threads that each
replace one file repeatedly made 1,390, 1,454 and 1,428 publishes a second on 0.2.0, and 1,619, 1,977 and 2,224 afterwards
(alternated, busy machine). With only this change switched: 1,556 against 1,978 and 2,066.
