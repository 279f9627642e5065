# Checking the promises from the outside

## Problem

The simulator runs no kernel, FUSE, socket or real disk, and was written with knowledge of the implementation. The
[promise checker](../docs/promise-checker.md) was written from the promises, the docs and the public client headers alone.

## Design

Every object has one sequence of updates, and each result is decoded into the set of versions that would produce it. Choosing
the least feasible version for each observation then decides linearizability without a search, so a record of 5 million calls
is checked in under a minute. A general search over concurrent writers was not built; contention has its own rules instead
(exclusive creates and renames, removals of one name, concurrent appends, locks). The cost: two overwrites of the same bytes, or two
replacing renames of different content to one name, never race here.

The unit tests plant a violation for each rule. Once, files of a live run were also changed behind the recorder's back
(flipped bits, extra names, other modes): 19 of the 21 workloads of that time reported a wrong answer. `hot-name` and
`replace-striped` did not; the cause was not investigated. Both share their rules with workloads that did.

### Second review of the promises

The documents of release 0.2.0 were compared with the rules. These promises had no check:

| Promise | Check added | Planted in a real record, and reported as |
|---|---|---|
| Locks exclude each other across mounts and the library | A counter under a lock; the fault `expire-locks` | A longer hold: `lock-conflict`. An old counter: `lost-update` |
| A missing name costs one request | `shoal counters` around 4,000 lookups by each client | Three times the count: `request-count` |
| `O_EXCL` among the threads of one mount, `RENAME_NOREPLACE`, rename against unlink | Three workloads of claims | A loser that succeeds, in each: `two-winners` |
| `rmdir` never succeeds together with a create in its directory | One more workload of claims | In a unit test only |
| Concurrent `O_CREAT` opens one file; appends beyond the first chunk are atomic | Two workloads of appends | A missing item, in each: `stale-or-lost` |
| Several writers of one striped file | Six regions, each with its own versions | An old version: `stale-or-lost` |
| A fenced write stays invisible | The rule `fenced-write-visible` | In a unit test only |
| A damaged index is never served | The fault `flip-index-bits`, since small files are now in the index | No new rule |

- The library clients now use the C API instead of the internal client, so the checker tests what is shipped. That also removed
  its retry of an open whose file had just been replaced.
- The counter orders the critical sections, so the lock rule needs no search, and `lost-update` needs no common clock. A section is
  recorded only after its unlock has succeeded: a paused mount can return from any earlier call after its lock has expired.
- `pause-mount` (12 s) is too short for a lock to be sure to expire. Two pauses of 19 s failed four lock holders or waiters with `EIO`.
- 4,000 missing names cost 4,002 to 4,055 requests; the excess renews path leases. The servers' own `trim_chunks` requests (up to 53)
  were counted at first, and are now left out.

### Third review of the promises

For 0.2.1, the design, `guarantees.md`, `posix.md` and `shoal.h` were compared with the workloads again. P1 to P6 each had a rule.
These promises had no check. The additions use the existing rules, and no violation was planted for them.

| Promise | Check added |
|---|---|
| `shoal_publish` is atomic and durable. It is the library's call for the main job, and no workload made it | `replace-atomic` |
| Racing renames over one name all succeed, and the name is never missing | `contended-replace`. The racers have equal content, so their order is not checked |
| P3 when a name changes between a file and a directory | `hot-type` |
| P1 and P3 for hard links, symbolic links, extended attributes, holes and `O_TRUNC` | A workload each |
| Rename and migration keep an inode number; file times never run backwards | Otherwise a `stat` in `rename-*`, or in `append*` and `truncate*`, matches no version |

`ENOSPC` on a full disk is allowed for the new calls that create or write: `link`, `symlink`, `setxattr` and `shoal_publish`.

Still unchecked here, and left to the simulator and the other tests: locks on parts of a file, a file that stays open long after its
unlink, inode numbers that are never reused, the 1 s bound on a wide directory's times, `ETIMEDOUT` after `request_timeout`, a failed
`fsync`, a volume that is created again, users other than root, and the mount option `page_cache`. Stalls are reported, not asserted.

### Fourth review of the promises

For 0.3.0, these promises were new or still had no check:

| Promise | Check added |
|---|---|
| P3 holds through open descriptors and `sendfile`, also on a paused or cut-off mount | `cached-*`; the fault `pause-mount-failovers` |
| A write returns only after other mounts have removed their outdated pages | `mapped-read` |
| Mappings on several hosts behave as shared memory; `msync` saves stores or reports their loss | `mapped-store`, `mapped-counter` |
| A `chmod` or ACL change applies to every later call | `access-mode`, `access-acl` |
| `..` follows another client's rename | `moved-directory` |
| An unlinked file stays usable while it is open, although space is now freed early | `unlinked*` |
| One wrong clock moves no file time by over 1 s, and the status names it | `file-time`; the faults `clock-*` |
| A rolled-back disk does not count towards a majority | The faults `roll-back*` |
| A node on another's data directory exits and changes nothing | The fault `swap-directories` |
| After a reboot with a member dead, a set waits until `shoal confirm-disks` | A step of the run on eight machines |

`workload_test.cc` runs the new workloads on a local directory, and then gives an observer a directory that lacks the last update.
`checker_test.cc` plants violations of the new rules. The new faults were not run against a release that has those bugs.

Admission, the batching of appends and renames, and inode placement promise no new results. The existing workloads run through
them, but with at most six clients each. Still unchecked here: the removal of a diverged member, `getcwd` and mount points in a moved
directory, default ACLs, AIO and `io_uring`, what continues while one set is down, `page_cache`, and kernels before 6.6.

## Runs

One machine: 32 cores, shared with other jobs. Eight machines: six servers of 3 cores with 12 to 18 server processes, and two
clients with three mounts and two library sessions in all; virtual machines, with a round trip of at least 2 ms and processors
that differ by up to a factor of 2. Every run ended with a clean `shoal fsck --scrub`, and no server exited by itself,
except for a damaged index.

| Machines | Code of | Faults | Calls | Violations |
|---|---|---|---|---|
| 1 | about 5b93f4f | All 25 | 863,878 | 17 of finding 1; 1 checker error |
| 8 | about 5b93f4f | Network | 1,512,916 | 3 of finding 1; 1 checker error |
| 8 | about 5b93f4f | Crashes | 2,247,607 | 16 of finding 1 |
| 1 | 675d1eb | All 25 | 1,595,266 | 2 of finding 1 |
| 8 | 675d1eb | Network | 2,528,993 | 0 |
| 1 | about 007af78 | All 25 | 1,244,404 | 0 |
| 8 | about 007af78 | Network | 2,976,977 | 10 of finding 2 |
| 8 | about 007af78 | Crashes | 5,468,748 | 0 |
| 1 | ebf951c | Paused and killed mounts, no majority, leader kill and stop | 350,906 | 0 |
| 1 | 88cd2a6 | All 25 | 3,029,801 | 0 |
| 8 | 88cd2a6 | Network | 2,541,641 | 0 |
| 8 | 88cd2a6 | Crashes | 3,299,604 | 0 |
| 1 | 73ba391 | All 25 | 2,630,231 | 0 |
| 8 | 12267ba | Mixed | 1,352,718 | 0 |
| 1 | 12267ba | All 25 | 2,330,079 | 0 |
| 8 | 4cde35c | Crashes | 5,760,231 | 0 |
| 1 | 5bb8c26, with the new workloads | All 25, on tmpfs | 1,144,008 | 0 |
| 8 | 5bb8c26 | Network | 3,828,678 | 0 |
| 8 | 35bbca0 | Slow disks | 1,856,582 | 0 |
| 1 | 754adbd | All 27, on tmpfs | 1,559,519 | 0 |
| 1 | ad46ad0 | 20 in another order, with three growths and three drains, on tmpfs | 1,758,507 | 0 |
| 1 | d9a3ed5 | All 27, on tmpfs | 2,456,350 | 1 of finding 8 |
| 1 | 1db9e36 | All 27 | 3,353,593 | 0 |
| 1 | db2942a | All 27 | 2,721,388 | 0 |
| 8 | db2942a | Crashes | 5,146,616 | 0 |
| 1 | a98a05d | All 27 | 4,025,459 | 0 |
| 8 | a98a05d | Network | 4,073,947 | 0 |
| 8 | a98a05d | Slow disks | 1,879,239 | 0 |
| 1 | 4315d69 | All 27 | 3,701,970 | 0 |
| 8 | 4315d69 | Network | 4,241,912 | 0 |
| 8 | 4315d69 | Crashes | 4,819,163 | 0 |
| 1, of 8 cores | 2c65712, with the third review's workloads | All 27 | 3,846,250 | 0 |
| 8 | 9228a47 | Network | 3,201,566 | 0 |
| 8 | 9228a47 | Upgrade | 3,178,423 | 0 |
| 8 | 9228a47 | Crashes | 4,019,291 | 0 |
| 8 | e790a8a | Crashes | 4,395,877 | 0 |
| 1, of 8 cores | e790a8a; 7823967 replaced the executable near the end | All 27 | 3,099,064 | 0 |
| 8 | 7823967 | Network | 2,535,180 | 1 of finding 9 |
| 8 | 7823967 | Upgrade | 3,207,319 | 0 |
| 1, of 8 cores | 7823967 | Single caller | 247,272 | 0 |
| 1, of 8 cores | c2d74bd | Single caller | 295,854 | 0 |
| 1, of 8 cores | c2d74bd | All 27 | 3,759,671 | 0 |
| 8 | c2d74bd | Four power losses of every server, growth, and each client cut off for 22 s | 1,841,341 | 0 |
| 8 | 9e88025 | Crashes | 4,135,002 | 0 |
| 8 | 9e88025 | Network | 2,879,592 | 0 |
| 8 | 9e88025 | Upgrade | 3,119,182 | 0 |
| 1, of 8 cores | 9e88025 | Single caller | 343,757 | 0 |
| 1, of 8 cores | 9e88025 | All 27 | 3,769,011 | 0 |
| 8 | 84426d6 | Crashes | 4,338,969 | 0 |
| 8 | 84426d6 | Network | 3,067,902 | 0 |
| 8 | 84426d6 | Upgrade | 3,140,651 | 0 |
| 1, of 8 cores | 84426d6 | Single caller | 251,664 | 0 |
| 1, of 8 cores | 84426d6 | All 27 | 3,168,140 | 0 |

- **Network:** two-way and both one-way partitions; a split with a client on each side; no majority in any set; a cut-off lease
  holder; growth while a server is cut off and a mount is paused for 28 s; wall clock jumps of up to 5 hours.
- **Crashes:** power loss of single servers, of all, and of all with only two replicas of each set returning; the configuration
  store down; growth with two power losses; one replica of every set destroyed at once.
- **Slow disks:** six power losses of every server, with each machine's disk limited to 600 operations a second so that writes
  are in flight. One strikes 3 s after a restart. After three, only two replicas of each set return, each time another two.
  These machines keep a completed `O_DIRECT` write and tear no 4 KiB block, so they cannot show a missing flush of the log.
  `strace` on a local cluster (db2942a) did instead: all 1,507 `io_submit` calls on segments had `RWF_DSYNC`, and an `fdatasync`
  followed the 580 plain writes.
- **Upgrade:** 0.2.0 servers are upgraded one failure domain at a time, under old and new mounts and libraries. While the versions
  are mixed: partitions, rebuilds of old and of new members, growth, a drain and power losses.
- **Single caller:** `--single-caller` with killed, stopped and paused mounts, lost leaders, growth and `kill-all`. Each mount's
  [reply thread](reply-thread.md) used 13% to 21% of a core, so it was active.
- From 9228a47 on, the eight machines have four mounts. Network also drains a set under packet loss, and Crashes includes
  three power losses on slow disks.
- **Mixed:** four of those faults in 105 s: the split with a client on each side, the cut-off lease holder, the power loss with
  two replicas returning, and growth with two power losses.

## Findings

| | Finding | Outcome |
|---|---|---|
| 1 | `stat` of a directory that another client was removing failed with `ESTALE`, without any fault | Fixed in 458c5a4; not seen since |
| 2 | After a paused mount lost its buffered appends, its next append succeeded and left a gap: `0,1,5` for `0,1,2,3,4,5` | Fixed in bd5adf3. That append now fails with `EIO` |
| 3 | Changes to leased objects stalled for about 3 s after any change of leader, planned stops included | Terms were shortened, and a handoff recalls leases. The longest call is now 756 ms after a kill, 336 ms after a stop |
| 4 | A live holder of a write lease waited for its own lease after a failover: 16 s, and 27 s across several power losses | Fixed. The longest call across the power losses on eight machines is now 8.9 s (88cd2a6) |
| 5 | A dead or paused writer delays readers by 10 to 12 s, and by 24 to 26 s when two restarts follow each other | Remains: each new leader restarts the wait |
| 6 | About 23 s pass after a full disk's files are removed until half of the space is reported free | Remains |
| 7 | Lock waiters poll, so one can starve: 42 s under slow disks and power losses, while other clients took that lock about 60 times | Remains, and is documented |
| 8 | While one thread was in `ftruncate`, a `stat` on the same mount returned the old size, after both mounts had seen the new one | Narrowed in 1db9e36; a small window remains and is documented ([mount](mount.md)). The rule was not relaxed |
| 9 | `shoal_readlink` returned `ENOENT` for a link that was only ever replaced. Its client was cut off for 22 s during the call, and the inode that it had looked up was freed | Fixed in c2d74bd: every path call of the library resolves the path again. Four such calls across a later cut-off were right, but we cannot tell whether any was between its two requests |
| 10 | A reader waited 27 s for a writer whose mount was paused for 28 s, during a partition and a growth | Not traced. Probably finding 5, since leaders changed and slots moved meanwhile |

Finding 8 was 1 call in 2.5 million. A loop of truncations beside six threads of `stat` and `read` made it 407 in 43,066, without
any fault. The first guess, a stale cache in the mount, was wrong: none of 58,000 logged GETATTR replies was stale, and the kernel
ignored their size. With the truncation's reply delayed, `stat` also missed another mount's finished append, which breaks P3. After
the change, four such loops gave 0 wrong results in 298,754. The earlier runs missed it, because each workload pauses between calls.

On 9e88025, finding 10 did not recur: the longest call during that pause took 13.3 s. A read across `kill-all` and
`kill-all-wipe-leaders` took 24.1 s, as in finding 5. The five runs on that commit, 14.2 million calls, showed neither of the two
failures that the [simulator](simulator.md#100000-seeds) found in it.

The five runs on 84426d6, 14.0 million calls, had no violation, but three long waits, which the checker does not assert. Finding 10
recurred, with 26.7 s. In Crashes, a mount was killed at 23 s, a growth began at 33 s, and power losses followed at 38, 44, 60, 80 and
100 s. Readers of a file that the mount was writing waited up to 57 s, and seven callers waited 101 to 104 s for one lock. All of
these calls succeeded. Probably each new leader restarted the wait for the dead mount, as in finding 5; neither wait was traced.

### Before release 0.3.0

| | Finding | Outcome |
|---|---|---|
| 11 | Torn reads inside one chunk: 19 calls on a client whose clock was 1 hour ahead. Files that looked over a minute old were read through the page cache, and the workloads' files are otherwise always new | Fixed in 159dcdd: reads are direct again |
| 12 | `stat` failed with `ESTALE` during a failover, on a file with frequent `chmod` calls | Fixed in 4ddd0f9 |
| 13 | A mount deadlocked, twice. The lookup that lowered a mapped file's size held the root's lock and waited for a page | Fixed in 8dba016 and b7a9251; not seen since |
| 14 | `sendfile` on a descriptor of a killed or stopped mount kept returning old bytes and a false end of file | Fixed in b7a9251 and 75011a5; not seen since |
| 15 | `rename` of a directory that other mounts hold open, and `..` from it, failed with `ESTALE`: about 1 rename in 50, also without a fault | Still seen with 2add1dd. Not seen in 350 renames on one machine after 2e6c0b6 and c404319 |
| 16 | A `pread` of a file with mapped stores failed with `ENOSPC` on a full volume, once in four fills. Probably the kernel reported the stores' writeback error | The kernel [forces it](kernel-limits.md), and the checker allows it. Also seen once with `EIO`, after a mount was fenced |
| 17 | A process that used the library and a writable mapping of one file stalled for 12 s, and the library's write failed with `EIO`. Probably `mmap` held the address space's lock while it waited for a page of the library | [Confirmed](kernel-limits.md) and documented. The checker uses separate processes, and so no longer covers it |
| 18 | During a write, a load on one mount returned the old word after a read elsewhere had returned the new one | Documented. P3 covers only calls that have returned, so the first rule was stricter than the promise. Such loads are checked against returned writes |

| Machines | Code of | Faults | Calls | Violations |
|---|---|---|---|---|
| 1 | 8d79287, earlier workloads | 23 of the 27 | 2,406,699 | 0 |
| 8 | 8d79287, earlier workloads | Clocks, partitions, growth, power losses, a destroyed machine | 1,543,449 | 19 of finding 11; 1 of 12 |
| 8 | 4ddd0f9 | The same | Unfinished | Finding 13 |
| 1 | 2add1dd | All 33 | 4,195,655 | 46 of finding 14 |
| 8 | 2add1dd | As before | 2,408,630 | 10 of finding 15 |
| 1 | 2add1dd | Single caller | 493,074 | 0 |
| 1 | c4f7dba | All 33 | 3,752,916 | 5 of finding 15; 1 of 16; 2 checker errors |
| 8 | c4f7dba | As before | 2,095,245 | 4 of finding 15 |
| 1 | c404319 | Three short runs, one on 2 cores | 1,190,712 | 0 |

Findings 5 and 6 have improved. A read across `kill-all` and `kill-all-wipe-leaders` took 13.6 s instead of 24.1 s. Half of a full
volume's space was reported free 5.5 to 5.8 s after the last unlink, instead of about 23 s.

## Stalls

The longest publish in `shoal bench publish` on the eight machines (675d1eb, 12 servers, 5 s a trial), with the signal sent to
one set's leader:

| Load | No fault | SIGKILL | SIGTERM |
|---|---|---|---|
| Peak: 256 clients, 7,000 to 8,100 a second | 131 ms | 503, 493, 471 ms | 121, 119, 114 ms |
| Open loop: 1,000 a second | 57 ms | 428, 434, 425 ms | 76, 81, 100 ms |

A planned stop adds 19 to 43 ms at the lower load; there is no measurement with a baseline low enough to show a whole publish
under 50 ms. The checker's longest create was 2.4, 3.7 and 3.7 s after a power loss everywhere, and 6.7, 6.9, 7.6 and 7.4 s when only two
replicas returned, which includes about 1 s until the restart.

## What the checker got wrong

- **Its first workloads hardly used leases.** Busy objects get short leases or none, and a client buffers only from a
  descriptor's second write. The sign was that a paused mount delayed nobody. Slowly changing objects exposed finding 3, and
  rarely read files with many writes exposed findings 2, 4 and 5. A passing run says little until a fault visibly costs time.
- **It took a short read for the end of the file.** A mount that is stopped during a 3 MiB read returns a short count, and
  reports the error on the next call. The recorder now makes that call.
- **It reported a documented `ESTALE`:** a file was replaced while its reader was paused for 28 s. Exactly that case is allowed now.
- **A kill excused a hang.** Finding 13 first blocked a mount for 68 s, until `kill-all`, whose errors are allowed. A call that has
  been pending for 45 s is no longer excused.
- **It reported `SIGBUS` from a mapping of a killed mount,** because its process was blocked until after that fault's end. The
  recorder now notes whether the mapping's mount has ended.
- **It reported a documented `EIO`:** the first `msync` after a mount was fenced came 23 s after the fault's end.
- **It passed code that had two client bugs.** On 88cd2a6, 6 of 100,000 random seeds of the [simulator](simulator.md) failed, which
  led to 73ba391 (a client kept waiting for a removed set) and 12267ba (a buffered write across chunks was saved in part).
  The three runs on that commit, 8.9 million calls, showed neither.

On a24a035, the author of the last fix repeated the first 45 s of the 8-machine crash plan (four power losses, growth, no configuration store):
1,025,285 calls, no violation, and a clean fsck. All 100,800 random seeds and the directed scenarios passed on it too.

## The full plan on the last code

The plan with 33 faults on one machine and 15 on eight found no violation on `58808f9` (5.9 million calls) or on `d2e60f2` (6.0 million).
Each of three batches of 100,000 new simulator seeds still had one or two failures. Those of the first two are fixed or explained.

Open after `d2e60f2`:

- Seed 594,764, in `docs/testing.md`. The restored disk has a member id that the store has replaced. It is not diagnosed further.
- On an emulated Linux 6.1, 192 mount tests passed and none failed. `QueuedAppendsKeepTheirPositionsWhileTheMountIsStopped/1` and
  `StatNeverGoesBackwardsDuringATruncation/0` had not finished when the run ended after 6 minutes. Alone they passed in 32 s and 95 s, so they
  may hang intermittently. The two tests of random operations
  take 13 minutes there, and last passed before the deadlock fixes.
- xfstests generic/069 had not finished either. It took 121 s on `20e4089` and 486 s on `1d9c8d1`, on different machines.

## After the lease proxies and the kernel's caches

| Commit | Result |
|---|---|
| `09accbc` | Each of three runs failed: [an open unlinked file](open-unlinked-files.md), [`..` during a rename](directory-moves.md), and [a lost timer](lost-timer.md). The record of the second was not kept, so its fix matches only the symptom |
| `eb6a55c` | 4 of 12 runs hung in [a repeated read](lease-proxies.md#a-read-that-never-ended-after-a-locks-expiry) |
| `8438faf`, `36b2ff0` | The full plan found no violation, in 9.7 and 9.0 million calls |

On `eb6a55c`, pjdfstest passed. Of xfstests' quick group, 171 passed and the five documented ones failed. generic/129 exceeded a limit of 400 s, which also skipped the rest of its batch.

Open after `36b2ff0`:

- Random seed 2,086,477: a `link` times out after 5.8 s, 23 s after the last fault. It is not diagnosed.
- Random seed 1,066,158 on `eb6a55c`: a configuration server's disk is wiped. While its new disk is the fourth voter, that is restored from a copy.
  Two of four voters remain, and the store elects no leader.
  From reading only: an added server was down, so `select_voter_to_remove` saw four desired members and kept the wiped disk as a voter.
  An untested remedy is to remove a voter once its successor at the same address votes, whatever the desired count.
- `leader-with-packet-loss` with seed 5009: p99 is 304 ms, against 2 ms before the fault.
- On an emulated Linux 6.1, `RequestCountsDoNotDependOnTheDepth` and `RemoteChangesAreVisibleAtOnce` fail on their request counts. The emulator may be
  too slow for the leases. `OwnChangesAreVisibleAtOnce` and `StoppedMountGivesNoStaleAnswer` did not finish, and most older mount tests were not repeated.

## A proxy's lease ended the wait for a slow watcher

**Symptom.** In the full plan on `3e77023a`, after the outage of `roll-back`, an append took 3.8 s. Six `sendfile` calls on another mount then gave the old size, for at least 0.15 s after it had returned.

**Cause.** The owner waits for a watcher as long as that one renews. A watcher that had not applied the change could get a proxy's lease on the new attributes, and stop renewing.
The owner's wait then ended, while the lease kept the watchdog from removing the size. The record does not show the lease, so this cause is inferred from the symptom and the code.

**Fix.** A lease replaces an owner's watch only once the cache has applied its attributes. `leased-watchers` now has a slow watcher: 8 of 8 seeds failed without the rule, and 0 of 24 with it.
Granting no lease during a notification was not built: a new leader would not know of the notification, and one slow mount would send all readers to the owner.

## Changed rules

| Rule | Change | Why |
|---|---|---|
| `version-regression` | Covers loads beside writes, and `sendfile` after an overwrite. `RequiresACachedReadToSeeWhatAnEarlierCallHasSeen` replaces `RequiresACachedReadToSeeOnlyTheUpdatesThatHaveReturned` | [Page permits](page-permits.md) fixed finding 18 |
| `request-count` | A count that a move overlaps is repeated, whatever its result. The limits are unchanged | The controller levels bytes at any time, and the counters include the requests of its moves |
| `request-count` | Omits `get_stripes` and `confirm_missing_inode` | One count had 318 `get_permissions` requests. The chunk sweep sends up to 320 a second, from 10 s after a move or an election. That record was not kept, so the cause is inferred. The counters now name these requests separately, so those of clients and proxies still count |
| `application-error` | `SIGBUS` after a fence is allowed until that mount has loaded the word after the lease's expiry, not for 45 s | The fault model gives no time limit, and the first request for the page causes the fence, once 216 s later. The 45 s were the longest life of a mapping. The new rule is stricter from 12 to 45 s, and afterwards allows only a word that no load has read |
| `flip-bits` | Repeats a scrub whose result is `Incomplete` | One run ended there, because one object changed during all 32 scans. That documented result reports no fault. The final scrub, without load, is not repeated |
