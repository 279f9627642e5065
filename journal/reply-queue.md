# Several threads for a mount's requests

## Problem

In the [main job](main-job-profile.md) each mount's event loop was saturated, and 45% of the machine was idle. Writing replies took 29% to 37% of
the loop, nearly all of it to wake the caller. Reading a request took 5%.

## Options

| Option | Result |
|---|---|
| Threads that answer from a published table of leases | Not built. A leased GETATTR or LOOKUP also updates the lookup history, the proofs of earlier replies, the lookup counts and the walk counts, so each would need a replay on the loop. The bound is below |
| Three threads take turns to run the loop under one mutex, and write their replies outside it | Built in "Prototype: run the event loop on several threads under one mutex". It has the same serial part as the next option, moves the loop's state between CPUs, and was 9% to 11% slower |
| **The loop queues replies, and threads write them while it has further requests** | Chosen. All state stays on one thread |
| The same, with a writer that spins for 200 µs | 15% to 20% more CPU time for an operation, and no gain |

The [earlier reply threads](mount.md#replies-on-other-threads) lost on a busy host. Here the loop takes replies back whenever it has no request, a writer takes one
at a time, and a writer is woken only for three. One caller never starts a thread, and a preempted writer delays one reply.

## Why a late reply is right

Only replies that the caller applies are queued: GETATTR without a handle, LOOKUP, GETXATTR, OPEN, FLUSH, FSYNC, OPENDIR, READDIR, and a direct READ of up to 64 KiB on a mount without writable mappings.
The kernel applies them when the caller resumes, which was already allowed to be arbitrarily late. Replies with a deadline, to changes, to the page cache and to own
threads are written by the loop. The queue is flushed before a notification, a call of an own thread and the acknowledgement of a recall. A read of a thread's state in `/proc`
waits for that thread's reply, because a caller that still sleeps would be taken to have applied it.

## Results

An idle 32-core virtual machine with Linux 6.18, 12 servers and 8 mounts. `shoal bench mixed --large-file-size 4MiB --depth 5 --clients 128` ran for 5 s, without growth or
a failure, and with no error or wrong answer. Figures marked * lost 4% to 16% of the machine to its host.

| Publishes/s | Loop replies | Mutex | Queue | Queue without spinning |
|---|---|---|---|---|
| First series | 2,117*; 2,762* | 2,581*; 2,788* | 2,833*; 3,136 | 2,183*; 3,079 |
| The same with `directory_cache` | 3,266; 3,398 | | 2,914*; 3,032* | |
| Second series | 2,861; 2,829 | | 3,120; 2,684* | |
| Uniform directories | 3,071 | | 3,388 | |
| Uniform directories, 384 callers | 3,004 | | 3,259 | |

| One mount | Loop replies | Queue | Queue without spinning |
|---|---|---|---|
| `shoal bench lookup --depth 5`, 16 callers, operations/s | 4,906; 4,533 | 10,671; 10,963 | 10,328 |
| Eight `dd bs=8k` of one cached file of 200 MiB, s | 3.5; 3.8 | 2.4; 2.6 | 2.9 |

## Wrong guesses

- **That leased requests saturate the loop.** The figure of 79 requests for a publish included the final verification. The timed phase has 49: 30 GETATTRs, 11 to 13 LOOKUPs and 8 others.
  A leased request takes the loop about 9 µs, so they are about 0.4 of its 2.2 ms for a publish. No threads for them can gain more than a quarter. The rest is a flat
  profile of 7 server requests and of the create, write, release and rename.
- **That the directory lock is the next limit.** Uniform directories gain 8%, and three times as many callers nothing. With the queue, the eight loops still run or wait
  for a CPU for 7.8 s in each second. The busiest server's loop is at 82% to 89%.
- **That idle CPUs are available.** The callers waited in run queues for 5 to 6 s in each second while 40% of the machine was idle, and the loops for 0.7 s once writers ran.
  This kernel has a nonstandard `sched_vcpu_pack` setting, which we did not vary.

## One fill for a path

Each directory of a path had its own [fill](kernel-directory-cache.md), with a new thread and a walk from the root. One fill now caches every directory of the path that has had
four walks. Its thread records the end of each timeout as soon as that call returns, because its next call can wait for a lock whose holder waits for that end.

| Figure | Separate fills | Shared fills | With one timeout for the whole path |
|---|--:|--:|--:|
| Threads started for a publish, loaded machine | 0.30; 0.32 | 0.15 | 0.19 |
| LOOKUPs for a publish, loaded machine | 13.5; 13.2 | 12.8 | 12.5 |
| Publishes/s, idle machine, one run | 3,120 | 3,202 | |

## The cooldown after a failed fill

We first blamed concurrent replies that overwrite a fill's timeout. Counted by reason, they caused 2% of the LOOKUPs of uncached directories. 76% came from the cooldown
of 5 s that followed 25 failures among 1,700 fills. The delay now doubles from 10 ms. By itself, that cut the LOOKUPs for a publish from 18.7 to 9.0, verification included (one run each, loaded machine).

## All changes together

One run each on the idle machine. They include unrelated changes of the same period, and the queue now stays in use across the iterations of a saturated loop, which was not measured by itself.

| Figure | Default | `directory_cache` |
|---|--:|--:|
| Publishes/s, as above | 3,573 | 3,890 |
| `scripts/compare.sh shoalfs groups=job seconds=12 drop_caches=0`: publishes/s | 3,303 | 3,886 |
| Its machine CPU for an operation, µs | 2,900 | 2,453 |

**The goals of 7,500 and 12,000 are missed.** The loops are still saturated. Half of their time is in the kernel: 15% writes the remaining replies, 9% wakes writers and own threads,
6% reads requests, 6% sends to servers and 4% reads `/proc`. Our own code has 36%, and no function over 1%.
