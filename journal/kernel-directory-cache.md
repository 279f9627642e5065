# Caching directories in the kernel

## Problem

With all timeouts at 0, each directory in a path cost a LOOKUP, a GETATTR and, unless the caller owned it, a GETXATTR. They were 85% of the main job's kernel requests
and 95% of a Python import's. The mount's profile is flat apart from context switches (21 to 35%) and wakeups (6 to 14%): reads of `/proc` take 3% and `operator new` 2%.
Only fewer requests can gain much. [Earlier timeouts](kernel-timeouts.md) gave stale answers, because the kernel starts a timeout when the caller resumes.

## Decision

The kernel checks a parent's permissions before it uses a dentry. So an entry timeout is exact if the parent's GETATTR verifies the dentry's lease or ends its timeout.
To end a timeout, the mount must know that it has started.

| Who gets the timeout | Verdict |
|---|---|
| Any caller | Rejected on paper. A caller that sends no further request never proves the start. Its dentry must then be unhashed, which detaches mounts, and a holder of the parent's lock gets `ESTALE` |
| A thread of the mount, which walks the path as an application does | Built. Its return is the proof, so `FUSE_EXPIRE_ONLY` or a wait of 0.4 s always suffices |

- A concurrent reply with a timeout of 0 overwrites that of the fill. The next fill then pauses other walks in the parent, for at most 10 ms.
- A fill starts a thread and walks the path, so it waits for 16 walks. Starting and running own threads took 3 to 5% of the mount's samples.
- A dentry whose lease has ended is expired, not fetched again. A GETATTR of the parent would otherwise depend on each child's set.
- The dentry also needs the lease on its permissions, because `chmod` checks the owner without a GETATTR.
- A rename's source may be cached, so a directory at a new name gets an alias until a notification has taken its old parent's lock.

Attribute timeouts are the option `directory_cache`. It is off because no request guards them: if the mount and its watchdog are frozen, a thread that resumes late
starts a timeout after the lease, and a cached ACL has no timeout at all. A thread of the mount can stall in the same place, so a fill closes neither case.

## Measurements

Six servers and two mounts on 32 cores at a load average of 30 to 60, Linux 7.3. The variants ran alternately, three times each, as the directories' owner.
The tree has 641 entries of Python's library, below an absolute path of 7 directories. `mixed` had 32 callers at depth 5 for 3 s, and its figures include setup and verification.
"Before" also lacks a few unrelated changes.

| Kernel requests | Before | Default | `directory_cache` |
|---|--:|--:|--:|
| `shoal bench mixed`, for each operation | 59 to 65 | 46 to 55 | 31 to 32 |
| `ls -lR` | 28,019 | 17,454 to 18,117 | 7,998 to 8,107 |
| Three starts of Python with imports | 34,713 | 22,080 to 22,383 | 7,899 to 9,140 |
| `tar x` | 22,410 | 17,168 to 17,392 | 11,320 to 11,538 |
| `rm -rf` | 4,197 | 3,894 to 3,934 | 2,627 to 2,817 |
| `ls -lR` as another user, one run | 39,047 | 28,253 | 7,493 |
| Python as another user, one run | 48,519 | 35,922 | 9,972 |

| CPU time of the mounts | Before | Default | `directory_cache` |
|---|--:|--:|--:|
| `mixed`, µs for each operation | 1,546, 1,638, 1,180 | 1,690, 1,518, 1,479 | 1,139, 1,083, 1,099 |
| `ls -lR`, s | 0.35, 0.51, 0.83 | 0.21, 0.79, 0.56 | 0.13, 0.30, 0.18 |
| Python, s | 0.89, 1.17, 1.20 | 0.61, 1.26, 0.84 | 0.39, 0.46, 1.43 |

The default's gain in CPU time is within this noise. No idle machine was measured.

## What failed

- Fills first required a timeout of 0.2 s, which a young lease of 0.3 s hardly permits. With 0.1 s, and half the walks for a repeated fill, Python's LOOKUPs fell from 3,517 to about 2,250.
- `spin_duration=100us` changed nothing measurable. The machine seldom had a spare core.
- Tests of remote renames and removals pass without the parent's verification: announcements end the timeout on a running mount, and it ends before the lease on a frozen one.
  `cached-dentry-keeps-old-owner` needs the verification. No test stalls the fill's own thread.
- With `directory_cache`, only the recall of a lease on permissions invalidated the parent. A lease on all attributes can stand in for that one, and a new owner then got `EPERM`.
- Not built: several threads for leased lookups.
- The GETXATTR after each GETATTR stays without the option, because `fuse_perm_getattr` forgets the ACL before it sends the request.
- A fill walks from the root, so it waited for an unavailable ancestor's set that its caller did not need. The caller stalled for 1 s, and `umount` then gave `EBUSY`.
  A fill's request now gets `EINTR` after 0.1 s. Answering it from the node table was rejected on paper: an outdated `ENOENT` could detach mounts.
- A local rename of a cached directory stalled the next holder of the parent's lock for 0.4 s. Four publishers of directories made 292 rounds in 15 s, against 384 without the cache.
  A directory's rename now starts the parent's cooldown, which gave 402 (one run each, under different loads). The first such rename can still stall.
