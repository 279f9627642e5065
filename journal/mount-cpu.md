# What a mount costs its node

## Problem

One `du` made a mount use 1.6 to 1.9 cores, on nodes whose cores are sold. The event loop and the [reply thread](reply-thread.md) both spun.
The goals: 400 µs of the mount's CPU time for a publish, 0.4 cores for one busy caller, and 0.92 ms of the machine's for an operation of the main job.

## Method

A 32-CPU virtual machine with Linux 7.3, at a load average of 45 to 108 from other jobs. Absolute times are inflated, and no idle machine was measured.
Variants on separate clusters differed by a factor of two for no reason, even when they ran at once. So the variants in the tables shared one
cluster of 6 servers, and ran at once for 3 s. Each had its own two mounts and 32 threads of `shoal bench mixed --large-file-size 4MiB --depth 5`.
Commit 301941b has them all, behind environment variables.

## Where the time goes

| Share of the mount's samples, without spinning and before kernel timeouts | Main job | 8 threads of `stat` |
|---|--:|--:|
| Context switches | 18% | 1% |
| Waking callers and servers | 14% | 53% |
| Opening, reading and closing `/proc/ID/syscall` | 16% | |
| Our own code; no function has over 1% | 22% | |

Roofline: a request of a lone caller costs the mount a sleep and a wakeup, about 20 µs on an idle machine of this kind. A publish with 15 kernel
requests and 3 server requests therefore takes 360 µs before any work. Only fewer requests can meet the goal.

## Kept

| Change | Gain by itself |
|---|---|
| No reply thread, and no process spins by default | One publishing caller costs 0.13 to 0.36 cores. The loaded machine never spun, so the cost in latency was not measured |
| The `/proc` descriptors of 64 to 128 recent callers stay open | One caller's publish: 2,829 and 4,732 µs before, 2,187 and 4,463 after, on separate clusters |
| A permission check waits up to 200 µs for its caller to sleep | Main job +15%, +16%, +11%, +4%. A preempted caller shows no system call, and its GETATTR went to a server, often under the directory's lock |
| A batch has 8 kernel requests, not 64, so server requests leave earlier | With 4: +13%, +14%, +3%, +12%; after the previous change -3%, +3%, +11%. With 12: -3%, +3%, +16%. With 1, a missing name costs 30% more CPU time |
| The reply to MKNOD has an attribute timeout, which OPEN ends | One kernel request for each create |
| The watchdog sleeps while it has no entry | 10 wakeups and 750 µs a second before, none after |

An idle mount has 1 to 4 threads, under two wakeups and 140 µs of CPU time a second, and 7 MB of private memory. Its watchdog has 6 MB.
Its connections send only a TCP keepalive each minute. A set whose uses are over 16 s apart now gets no standby connections.

A mount in use still scans `/proc` every 15 s. That took 26 to 40 ms for 1,050 processes, or 0.2% of a core. A process on the root mount now needs one
`statx` instead of three; a model in which all do took 11 ms. Scanning only the mount's callers was rejected on paper: a `chdir` through cached entries sends no request.

## Guesses at the caller's system call

| Guess | Main job without it | Decision |
|---|---|---|
| `inotify_add_watch`, at every GETATTR of a directory | | Deleted. A create now commits before the kernel reports it, unless its directory has concurrent creators. There, a watcher can see a failed create and its removal |
| `open` or `mknod`, at each MKNOD | -11%, -26%, -31%, -21% | Kept |
| A permission check or `stat`, at a GETATTR of a busy directory | +4%, -23%, -2%, -15%. Against the version that waits for the caller: -10%, -33%, -12%, -18% | Kept |
| `RWF_APPEND`, the truncation after a failed write, a read into a mapping | | Kept: data would be lost. They are read only in those situations |
| `rename` or `fstat` after another mount's rename or `chmod`; `access` and `chdir` under root squash | | Kept: the answer would be wrong |

The first version of the early commit let a lookup between MKNOD and OPEN return another node, which replaces the creator's dentry. Such a lookup now waits for the OPEN.

## Several threads

Two threads wrote the replies to LOOKUP, GETATTR, GETXATTR, OPEN, FLUSH, FSYNC and READDIR, if a batch had several callers. A late reply to those looks like a caller that
is scheduled late, provided that each read of a thread's state first waits for the queue. Replies with a deadline stayed on the event loop.

| Operations a second, and the mount's µs for each | One thread | With two reply threads |
|---|---|---|
| 8 threads, missing names | 11,842, 13,981, 10,112; 50, 40, 47 | 10,345, 11,387, 8,729; 69, 63, 69 |
| 8 threads, popular names | 20,550, 16,982; 30, 31 | 17,069, 14,126; 42, 43 |
| Main job | 1,297, 983, 1,333; 823, 1,061, 895 | 1,101, 959, 1,124; 1,038, 1,157, 1,171 |

They lost every run on a busy host, and were removed. On an idle host a similar design had [gained 15% on reads](mount.md#replies-on-other-threads).
With kernel timeouts, those 8 threads use only 0.4 to 0.6 cores of the mount. Device reads and large copies on other threads were not built.

## Not kept

| Attempt | Result |
|---|---|
| A scheduler slice of 0.1 or 20 ms, `SCHED_BATCH`, or a nice value of -10, against preemption by woken callers | Within the noise of separate clusters |
| CREATE instead of MKNOD and OPEN until the first concurrent creators | Not built. It saves one request, and only until then |
| FUSE over `io_uring`, which answers on the caller's CPU | Not built. The kernel had it turned off |

## Result

One caller is within 0.4 cores on the loaded machine. **The goals for CPU time are missed there:** a lone caller's publish took 1,100 µs with 18 kernel requests,
against 2,700 to 3,000 before, kernel timeouts and short leases included. An operation of the main job took the mount 670 to 1,250 µs, against 1,800 to 2,400.
Runs that were starved of CPU time took up to 5,000.

A library publish took 288 µs in the servers and 105 in the client, against a goal of 200 for both. Nothing was changed for it. Rebuilding
read sets has 1.9% of the servers' samples. The profile is as flat as in [cpu.md](cpu.md): allocation has 6%, the write buffer's hash table 6%,
copies 4%, page faults 4%, and the background writes to RocksDB 10%.
