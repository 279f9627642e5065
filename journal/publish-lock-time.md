# A publish's time under the directory lock

## Problem

One mount's publishes in one directory are serial, because the kernel holds the directory's lock across the lookups and the commit of a create
and of a rename. We recorded `lock:contention_end` and `fuse:fuse_request_send` for `shoal bench mixed` on 3 mounts and 12 servers. Every figure
here is from a 32-core machine at a load average of 40 to 150, so shares and counts mean more than times.

| Under the busiest directory's lock | Mean µs | Share |
|---|--:|--:|
| MKNOD and RENAME | 6,577 and 7,327 | 64% |
| LOOKUP of the temporary name | 2,529 | 12% |
| The rename's two LOOKUPs | 1,888 and 1,876 | 17% |
| Three GETATTRs | 1,452 | 7% |

That directory was narrow for most of the run. We expected the rename's lookups to be leased. But a short lease lasts 30 to 130 ms, and a thread
waits about that long for the lock. The expiry lengthens the queue, which expires more leases.

## Changes

| Change | Verdict |
|---|---|
| A. The source step of a parallel rename locks the inode, and its resolution updates the change time | Kept. A rename across sets has one serial commit instead of two, and a client that dies cannot leave the old time. The inode must be in the entry's slot, so that the intent moves with both. The cost: while that intent is undecided, the file's reads and writes wait, as they do for an unlink |
| B. A leader that grants many short leases starts a heartbeat round every 12 ms, which keeps their terms near 130 ms | Reverted; the commit is "Renew the leader's lease early while short leases are frequent". `killed-leader-after-rebuild` failed on 3 of 3 seeds, with elections of 354 to 377 ms, and `leader-with-intermittent-delay` on 2 of 3. Both pass without it. The causes were not examined |
| C. The lookup of `NAME.tmp` also leases the missing `NAME` | Kept. An expiry costs one round trip instead of two |
| D. During a commit, the mount reads the paths of the threads that wait for the lock, and leases their names | Kept, for wide directories. The path is only a hint, and the lease makes the answer exact. An uncontended directory pays one insertion into a set |

`shoal bench publish`, 32 threads on 2 mounts, one wide directory, all three temporary patterns, runs of 3 s, every file verified:

| Version | Publishes/s | Lookups for each | `set_attributes` for each |
|---|---|---|---|
| Before | 199, 293, 309 | 2.24, 1.81, 1.71 | 0.23, 0.28, 0.26 |
| A, B and C | 244, 347 | 1.63, 1.46 | 0 |
| A, C and D (kept) | 306, 411, 218 | 1.82, 1.61, 2.32 | 0 |
| All four | 419, 337 | 1.43, 1.37 | 0 |

The rates are within the noise of that machine. D removes no lookup; it moves it out of the lock. With 6 threads on one mount, the median LOOKUP of a
temporary name then took 84 µs, as long as any request that the mount answers itself, and the two commits were 79% of the time under the lock.
In a narrow shared directory, which gets no prefetch, it took 620 µs. A prefetched lease can expire in a long queue too, so B is worth another attempt.

## Not built

| Idea | Why not |
|---|---|
| Answer the last LOOKUP with `ENOENT`, and let the commit verify it | No request shows that it is the last ([directory-lock.md](directory-lock.md)) |
| A shorter commit | The leader already syncs in parallel with replication, with one write and no thread handoff. [commit.md](commit.md) measured 0.45 ms, of which 0.30 is the sync. What remains is several frames in flight, which needs a new frame format |
| Fewer commits for `tar x` | Its five are five system calls, each of which is durable when it returns |
| A for the library | It looks nothing up, so its rename is serial and does not know the inode when it prepares the source |
