# The CPU time of a mount's event loop

## Problem

With the [reply queue](reply-queue.md), the main job's mix reaches about 3,650 publishes a second, against a goal of 7,500. Eight saturated loops have 1.07 ms for a publish
at that goal, and take 2.0 ms. We looked for a large cost behind the flat profile, and tried compiler and linker options.

## Method

An idle 32-core AMD EPYC virtual machine, 12 servers and 8 mounts. `shoal bench mixed --large-file-size 4MiB --depth 5 --clients 128` ran for 5 s on a new cluster, without growth or a failure.
CPU times are those of the event loops in 3.5 s of the timed phase. The load generator was always the default build. No run had an error or a wrong answer.
The scripts are in "Prototype: build and time compiler and linker variants".

## Where the time goes

**Half of a mount's loop is kernel time**: 970 to 1,030 µs of user time and 940 to 975 µs of system time for a publish. The servers' loops take 1,000 and 470 µs.

| Samples | Kernel | Our code | tcmalloc | libc | OpenSSL | Other |
|---|--:|--:|--:|--:|--:|---|
| Mounts' loops | 49% | 36% | 3.7% | 3.4% | 3.9% | libfuse 1.2% |
| Servers' loops | 36% | 37% | 3.5% | 5.2% | over 6% | RocksDB 4.0%, protobuf 4.0% |

Shares include callees. The counts are from a loaded machine with 3 mounts and 6 servers, and assume that the trace's 250 `statx` calls were one for each publish.

| In a mount's loop | Share | System calls for a publish |
|---|--:|--:|
| Waking other threads: reply writers 5.0%; starting jobs of `KernelCaller` 3.3%, threads included | 8.3% | 13 `futex`, 0.4 `clone3` |
| Reading requests | 6.8% | 53 `read`, including those that find none |
| Writing the replies that are not queued | 5.8% | 5 `writev` |
| Sending to servers; receiving | 5.9%; 1.6% | 6; 5 |
| Reading callers' state in `/proc` | 4.2% | 10 `pread` |
| `is_own_thread`, for each request while a fill or another job runs | About 1% | 26 `getpid`, 26 `tgkill` |
| Polling; rearming descriptors | 1.0%; 0.7% | 14 `epoll_wait`; 12 `epoll_ctl` |
| Leased reads in `LeaseCache::read` | 3.1% | |
| Lookups in `GenerationCache` tables, from at least 7 callers | 3.0% | |
| Allocation, with no call site above 0.4% | 3.7% | Not counted |
| Timer changes | Under 0.1% | 0.2 |

That makes about 180 system calls. On the loaded machine, a server's loop spent 15% applying entries, 10% in `epoll_wait`, 7% in `send`, and 5% in RocksDB's `Get`.

## Compiler and linker options

Three runs each, the second in reverse order. Builds are cold builds of `shoal` on 32 cores.

| Option by itself | Publishes/s | Mounts' user µs | Servers' user µs | Cost |
|---|---|---|---|---|
| None | 3,590, 3,691, 3,678 | 1,030, 1,005, 971 | 1,008, 990, 998 | Build 96 s, link 0.4 s |
| `-fno-plt` | 3,756, 3,792, 3,776 | 939, 935, 956 | 990, 958, 962 | Build 83 s, link 0.4 s |
| ThinLTO | 3,742, 3,808, 3,761 | 922, 886, 901 | 969, 944, 970 | Build 84 s. Link 13 s without a cache, and each test executable needs one |
| Static protobuf and tcmalloc | 3,607, 3,743, 3,712 | 1,000, 956, 982 | 1,004, 964, 982 | Debian's updates no longer apply |
| Text on huge pages, and no PIE | 3,644, 3,741, 3,749 | 1,003, 956, 974 | 991, 990, 951 | Run from a tmpfs with `huge=always` |
| The 2,369 sampled functions linked first | 3,561, 3,657, 3,589 | 1,034, 997, 1,016 | 1,085, 1,017, 1,048 | A list to maintain |

`-fno-plt` and ThinLTO each gain about 3%, and the first costs nothing. We cannot explain why it gains more than static linking, which removes many of the same indirections,
so part of its gain may be an accident of layout. The two were not combined.

**Profile-guided optimization was not measured.** The instrumented build and its training worked, but an `llvm-profdata` of another version refused the profiles. Use `llvm-profdata-19`.

## Kept

| Change | Gain by itself, one pair of profiles on a loaded machine |
|---|---|
| Leased permissions and attributes are returned without building a request or copying its outcome | Methods of those two messages fell from 3.9% to 2.0% of a mount's loop. The rate was not measured. The second build also had unrelated commits |

## Wrong guesses

- **That call graphs would show one large cost.** No group has 9%.
- **That 14 MB of text on small pages is expensive.** Huge pages gain at most 2%, and ordering the functions nothing.
- **That the compiler could close much of the gap.** Our code is 36% of the loop. If it took no time at all, a publish would still take 1.3 ms.

## What remains

The gains are extrapolations for the mounts' loops, and do not add up. The servers' busiest loop, at 82% to 89% before, is the next limit for all of them.

| Rank | Step | Expected gain | Basis and risk |
|--:|---|---|---|
| 1 | Several loops in one mount, partitioned by directory | Up to +60% | The machine saturates near 6,200. Leases, dentries and nodes would need locks or owners, and a rename crosses partitions |
| 2 | Half as many GETATTRs and LOOKUPs | +15% to +20% | They are 42 of 49 kernel requests. `directory_cache` removes about that many |
| 3 | Move the loop's device reads, and its encryption and socket calls, to other threads | +10% to +20% | They are 18% of the loop. Each hop adds a wakeup, and wakeups already take 8% |
| 4 | Profile-guided optimization | +5% to +10% | Assumes 15% to 25% of our code's time. It needs a committed profile, or two builds and a training run |
| 5 | FUSE over `io_uring` | +10%, more with a queue for each CPU | Reads, replies and writer wakeups are 18%. It needs Linux 6.14 with the feature enabled |
| 6 | An asynchronous create | Under 10% | It removes one of 7 server requests and no kernel request. It mainly shortens a lone publish ([publish-cost.md](publish-cost.md)) |
| 7 | Rearm descriptors only after a partial read; know own threads without a system call; one table for a thread's history | 1% to 2% each | The table above |

## Everyday programs

Counts are from a loaded machine with 6 servers, for a user who owns only the last directories of the path. Times are from the idle machine with 12 servers, three alternating runs
of one executable: "Prototype: select the mount's batch sizes, writers and socket threads by environment variables", which has the script. Every result was checked.

| Program | Kernel requests | Of which | Server requests |
|---|--:|---|--:|
| `ls -lR`, for each of 3,450 entries | 17.8 | 12.1 GETATTR, 4.2 LOOKUP, 1.2 GETXATTR | 0.38 |
| `du`, for each entry | 3.7 | 2.3 GETATTR, 1.1 LOOKUP | 0.09 |
| `rm -rf`, for each of 1,872 entries | 5.5 | 2.7 GETATTR, 1.3 LOOKUP | 1.6, of which 1.1 are changes |
| 8 imports of NumPy and pandas | 313,000 | 183,000 GETATTR, 97,000 GETXATTR | 4,300 |

We expected these programs to wait for servers. They wait for the kernel's permission check of each directory in each path, which only `directory_cache` removes.

| Kept | Before | After |
|---|---|---|
| The invalidation before each reply with a directory's ACL flushed the reply queue, so the loop wrote the replies of any caller who does not own the path. It now skips the flush. Seconds of `import` (MooseFS: 4.39) | 15.0, 15.2, 15.1 | 10.6, 10.5, 10.6 |
| Each GETATTR in a relative path read the caller's system call, in case it was a `chdir`, unless every ancestor had a cached dentry. Leases on the ancestors now suffice. Reads of `/proc` in `ls -lR` | 34,279 | 304 |
| Its seconds (MooseFS: 1.33) | 9.5, 8.7, 9.2 | 9.0, 8.7, 8.5 |

The main job did not gain from the second change, and its callers own their paths, so the first does not apply.

### One caller waits for idle CPUs

| `ls -lR` of 1,872 entries, idle machine | Seconds |
|---|---|
| Default | 3.93, 3.52, 3.82 |
| `spin_duration=800us` | 1.87, 1.64, 1.48 |
| `directory_cache` | 1.76, 1.67, 1.46 |
| The mount and `ls` on one CPU, by `taskset` | 0.84, 0.72, 0.71 |

**Four fifths of the time is the cost of using two CPUs**, presumably the two wakeups of an idle virtual CPU for each request. We had taken the 8.9 s of an earlier run for noise from its host.
A loop that moves to a lone caller's CPU, or FUSE over `io_uring` with its queue for each CPU, could remove that cost. Neither was built.
Spinning stays off, because it [slows a lone publish](publish-cost.md) and costs up to a core. A shorter spin was not measured.

### Not kept

The main job's mix ran for 4 s, in two series. Figures marked * are from a pass that lost 99 s of CPU time to the host.

| Setting | Publishes/s, first series | Second series | Seconds of `import` |
|---|---|---|---|
| Default | 3,191; 2,813; 1,843* | 2,957; 3,096; 3,096 | 10.6; 10.5; 10.6* |
| A writer for 6 queued replies instead of 3 | 3,302; 3,210; 3,345* | 3,246; 3,391; 3,224 | Not measured |
| A writer for 2 | | | 10.8; 10.3; 12.2* |
| 32 requests in an iteration instead of 8 | 3,409; 2,939; 2,990* | With a writer for 6: 3,277; 3,160; 3,401 | |
| One writer, which spins for 150 µs | 3,491; 3,361; 3,213* | 3,223; 2,918; 3,315 | |
| Writers spin for 100 µs | | | 9.9; 10.6; 12.1* |
| A socket thread in the mount | 3,182; 3,246 | | |

A writer for 6 replies gains 4% to 10% in the second series. It is not the default, because fewer than 6 callers would never get a writer, and that cost was not measured.
A fill after 8 or 32 walks instead of 16 took `ls -lR` 7.9 to 9.3 s and 7.6 to 8.4 s, against 8.5 to 9.0 s. The second was not measured on the main job.

### A trial of the two kept changes

A model that had written neither ran 12 processes of another user through one path, while another mount changed the mode or the ACL of its directories 54 times, and 60 times with `directory_cache`.
None of 209,011 checked calls was granted or refused wrongly. After 50 remote renames of a leased ancestor, `fchdir` and `getcwd` gave the new path each time. No fault was injected.
