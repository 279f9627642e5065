# What limits the main job

## Problem

The goals are 7,500 publishes a second, 12,000 with `directory_cache`, and a stall of 0.3 s after a leader's kill. Release 0.3.0 reached 2,830 and 1.15 s.
[Cached dentries](kernel-directory-cache.md) and the [shorter publish](publish-lock-time.md) had only been measured on a loaded machine.

## Method

`scripts/compare.sh shoalfs groups=job seconds=15 drop_caches=0` on an idle 32-core AMD EPYC virtual machine, with the mounts' metrics turned on.
CPU figures cover about 4 s after the growth. Runs marked * had `perf record` running in that window, and contribute only to the first three rows.
The release ran once, so the gain over it is approximate, and no change was measured by itself. No run reported an error or a wrong answer.

| Figure | `35793334` | `e75c96ab` | The same with `directory_cache` |
|---|--:|--:|--:|
| Publishes/s | 2,914 | 3,236, 3,082*, 3,105 | 3,233, 3,698* |
| Longest stall, ms | 1,173 | 196, 300*, 290 | 273, 186* |
| Machine CPU for an operation, µs | 3,139 | 2,886, 2,931*, 2,939 | 2,676, 2,471* |
| Idle share of the machine | 45% | 45%, 46% | 45%, and 6% stolen by the host |
| **8 mounts: cores; busiest thread** | **7.9; 99%** | **7.8; 97%** | 6.9; 86% |
| Servers: cores; busiest thread | 4.9; 67% | 5.2; 70% | 5.3; 73% |
| Load generator: cores | 2.8 | 2.4, 2.3 | 2.1 |
| Context switches/s | 359,000 | 334,000 | 274,000 |
| `fdatasync` of 4 KiB, median µs: idle; under load | 130; 524 | 110; 570 | 108; 725 |
| Kernel requests for a publish | 103 | 79 | 56 |
| GETATTR; LOOKUP among them | 48; 41 | 50; 16 | 28; 15 |
| Server `lookup` and `get_attributes` for a publish | 6.6 | 6.9 | 6.9 |
| Mean MKNOD; WRITE; RENAME, ms | 2.1; 2.1; 2.6 | 2.3; 2.3; 2.4 | 2.9; 2.9; 3.0 |
| Median publish; lookup of an existing name, ms | 31; 12 | 28; 10 | 24; 6 |

Request counts and means include the job's other operations, its setup and its verification.
In the first `directory_cache` run, the virtual CPUs waited 31 s for the host, against at most 7 s in the others.

## Result

**Each mount's event loop is saturated, while almost half of the machine is idle.** The stall meets its goal without a margin. Both rates miss theirs.

| Samples of all 32 CPUs | Share |
|---|--:|
| Default: idle | 48% |
| Default: kernel, apart from idle | 31% |
| Of the total, `_raw_spin_unlock_irqrestore` (mostly wakeups); `finish_task_switch` | 10.7%; 4.8% |
| Default: our own code, where no function has 0.2% | 13% |
| Default: libc; tcmalloc; libcrypto; protobuf | 1.9%; 1.6%; 1.5%; 0.8% |
| `directory_cache`, with callees: `writev`, nearly all of it FUSE replies; `fuse_request_end` within it | 7.2%; 6.2% |
| `directory_cache`, with callees: `send`; applying log entries | 4.1%; 2.9% |

Replies thus take 2.3 of the mounts' 8 cores, mostly to wake a caller on an idle virtual CPU.
We suspected the new checksums, but none is among the first 55 symbols, which end at 0.08%. The three commits are only 7 of a publish's 28 ms.

Roofline: a publish, with its share of the other operations, takes 2.4 to 2.5 ms in the mounts, 1.6 ms in the servers and 5.2 ms of the machine.
At 7,500 a second, eight event loops have 1.07 ms for each, and 32 cores 4.3 ms. At 12,000 they have 0.67 and 2.7 ms.
So more threads alone meet neither goal at today's costs, although wakeups should get cheaper as fewer CPUs idle.

## Next steps

None was built. The gains are extrapolations, and they do not add up.

| Rank | Step | Expected gain | Basis and risk |
|--:|---|---|---|
| 1 | Read and answer leased GETATTR and LOOKUP on several threads | +40% to +80% | Those two types are 83% of the kernel requests. The busiest server saturates near 4,600 unless its batches grow, and the machine near 6,200. The lease and dentry state has no locks today |
| 2 | Instead of 1, write replies on other threads, but only while the loop is saturated and cores are idle | Up to +40% | Replies are 29% of the loop. It [gained nothing on `publish`, and lost 20% on a busy host](mount.md#replies-on-other-threads); `mixed` was only [tried on a busy host](mount-cpu.md#several-threads). Commit 301941b has the code |
| 3 | Count, by reason, the GETATTRs and LOOKUPs that get no timeout under `directory_cache`, and remove the largest group | About +20% with the option, if they halve | 42 remain for a publish. The 24 that the option removes gained about 20%, between the two profiled runs. Wide directories never get an attribute timeout |
| 4 | Fewer `lookup` and `get_attributes` requests to servers | +5% to +15%, if they halve | They are over half of all server requests. Their cost in the loop was not isolated, nor was verification's share of them |
| 5 | Fewer allocations, clock reads, `epoll_ctl` calls, and `getpid` and `tgkill` calls in `is_own_thread` | Under 5% together | Their symbols have under 3% of all samples, servers included |

Shorter commits and less time under the directory lock should gain little until the event loop has headroom.
