# The simulator

## Problem

The promises must hold through crashes in the middle of a rename, a move or a disk write. Tests with real
processes reach few of those moments and cannot repeat one. So all protocol code sits behind four interfaces
(event loop, disk, index, transport), and whole clusters run in one thread in virtual time.

## Decisions

| Question | Choice | Why |
|---|---|---|
| A crash inside a disk job | Copy the disk image at the chosen write, let the job finish, restore the copy | Failing the later writes would run error paths that a power loss never runs. Blocks are shared, so the copy is cheap |
| Isolation of seeds | One child process each | A failed `SHOAL_CHECK` fails one seed |
| Identity of a file whose creation timed out | Its uid is the number of the creating operation | Any later lookup tells which creation made the inode, and shows an id issued twice |
| Striped files | A few bytes around the 1 MiB boundaries | The real chunk size at the cost of small files |
| Fault mix | Each seed enables a few kinds, and disturbs a few request types | With everything on, nothing makes progress |

A random seed costs 0.14 s of CPU (mean of 33,000, on a shared 32-core machine), and 1.7 s with ASan and UBSan.
The profile is flat; `malloc` and `free` were about 18% of it, so the executable was linked with a faster allocator.

## The linearizability search

The budget is 1 million configurations; exceeding it fails the seed.

| Version | Seeds over the budget |
|---|---|
| Depth-first over the whole file system | 1 of 5,400. One wrong guess about two concurrent writes shows only at the final read, and the open guesses of all files multiply |
| The same, forgetting files that nothing reads again; workload heavier on data | 2 of 3,000 |
| Namespace and each file separately | 0 of 4,500; then 3 of 600 once clients kept files open |
| Best-first, with a penalty for unlikely steps | Those three passed, in 0.9 to 7.5 s, and two other histories failed |
| Unread bytes masked, and stricter models tried first | 0 of 33,000; the same three in under 0.3 s |
| The same, over 100,000 seeds | 2 of 100,000 |
| No repeated writes; an unsynced write takes effect during its call or never; a lookahead after 20,000 states | Those two in under 0.3 s each; then 2 of 100,000 on a later build |
| A chunk write that a fence discarded wholly leaves no state | Those two in 2.4 and 3.2 s |
| The lookahead considers what a late write overwrites, and which offsets an append can reach | Seed 404225, undecided on 58808f9 after 27 s, passes in 0.6 s |

The lookahead drops a state if a later read needs a byte, or a later `stat` a size, that the state lacks and no remaining
operation can supply.

Seed 404225 has a file with six indeterminate writes and four indeterminate appends. Only its final read shows that an
indeterminate write at offset 15 preceded a write at offset 17, which replaced part of it. The search tries such a write last,
and the lookahead kept those states, because that write or an append could still supply the missing bytes. The history is
linearizable: with ten times the budget, the unchanged search passes in 25 s. Two rules now drop those states:

- An indeterminate append supplies a byte only if the size is at most that offset, or a remaining truncation can make it so.
- A write does not supply a byte of the first chunk if it replaces another byte of the same read that nothing can restore.
  Later chunks are exempt, since a fence can split a write there.

The rules were measured only together. They only drop states, so they accept no history that the model rejects.

## Bugs that it found

| Symptom | Cause | Fix |
|---|---|---|
| A short read of a striped file returned newer data with an older size | Size and last chunk come from two requests | Read the size again |
| `stat` of a removed directory succeeded from the cache | `rmdir` recalled the lease on the name, not the one on the permissions | Recall both |
| `rmdir d` and `rename d/x d` never finished | The emptiness check had no priority, so neither yielded. Each aborted the other after the same delay, and both started again | The check always yields |
| A configuration server never came back | Its restored disk belonged to a member that had been replaced | Erase it and join again |
| Abort with "No such file or directory" | A failed index read looked like a missing inode | `Store::has_failed` |
| `EIO` from a read with one damaged replica | The only intact copy was on a server that was down | The read is repeated while a peer is silent |
| **Data loss** with one damaged replica, in the same seed | While that server was down, a rebuild copied the damage to the third replica. The server was then rebuilt from that | A rebuild waits for a silent peer |
| Signed overflow (UBSan) | An append doubled its grace period 33 times | Bound it |

The first workload spread its operations evenly, and 6,000 seeds found no wrong answer. Concentrating a quarter
of the seeds on one file gave 8 rejected histories in 3,000. The livelock appeared once in 33,000 seeds, as a
timeout that looked like a harmless wait for a lease; only a trace of the requests told them apart.

## What went wrong

- **Removing a dead voter first.** A group with a dead voter passes through four voters, and losing the new one
  then leaves no majority (3 of 6,000 seeds). Going through two voters instead passed these seeds, but the Raft
  random test showed that it loses committed entries with one damaged disk, so it was reverted. The case is two
  lost disks in one group, and the injector now counts an erased disk until its member has left.
- **The first model of a striped write was stricter than the system.** A write whose data epoch changes (by a
  truncation, an append or a write lease) writes its chunks again, so a concurrent reader can see it, then another
  write, then it again, or only its part below a truncation. What remains after it returns is a serial order for
  each chunk. We widened the model and the guarantees, which was the wrong way round: the system is now fixed
  ([chunk-writes.md](chunk-writes.md)).
- **A snapshot of an earlier member.** Seeds with snapshots disable the rejoin grace period, which the erasure of
  such a disk then needs. Snapshots are now restored only under the same member id.
- **Convergence judged by `status`.** It lags: a destroyed server was still reported healthy. The check now also
  asks the servers.
- **A request timeout of 5 s after the faults.** A write lease that nobody releases delays a call by 12 s, as
  documented. Seeds with that timeout now wait out the term before timeouts count as failures.

## 100,000 seeds

| Commit | Failed seeds | Cause | Outcome |
|---|---|---|---|
| 88cd2a6 | 2831, 92110 | A client whose set was drained while its leader was silent stalled for 27 to 45 s, and lost its write lease | Fixed in 73ba391 |
| 88cd2a6 | 54862, 89306 | A buffered write across chunks was saved as two runs, and only its head survived a full disk or a fence | Fixed in 12267ba. We first widened the model for 89306, and withdrew that when 54862 showed a broken append |
| 88cd2a6 | 11632 | The search exceeded its budget | Decided with the lookahead: two buffered writes took effect although their `fsync` reported `ENOSPC`. That is allowed, and the model now has the case |
| 12267ba | 54944, 99908 | A write beyond the first chunk that has not returned is partly overwritten by another client's earlier, buffered write, and a read sees that before the write is repeated | A wrong answer, which we first read as the documented partial visibility. Fixed in a7c3506 ([chunk-writes.md](chunk-writes.md)) |
| 12267ba | 57315 | The search exceeded its budget | That file, with 10 unsynced writes, is linearizable. The stricter model rejects another file of the seed, for the bug above |
| 12267ba | 37752 | One member was wiped while a second lagged and had a full disk. The second discarded its state to make room for a rebuild, which counts as data loss, and the leader stepped down before it had rejoined | Fixed: the member keeps its vote ([raft.md](raft.md#discarding-a-state-without-losing-the-vote)) |
| 1db9e36 | 23923 | A server whose index had just failed aborted in the check of a widening directory's removal, instead of stopping cleanly | Fixed |
| 1db9e36 | 29419, 57232 | The search exceeded its budget: a wholly discarded chunk write and one that never happened were different states | They are now one state. Both histories are linearizable, in 2.4 and 3.2 s. 57232 shows the documented split of a stalled write that crosses the end of the file |
| 9e88025 | 49801 | Set 6 was drained before it was initialized. Two of its servers erased their data; the third did not, and never joined set 4 as a replacement, even after a restart. Set 4 stayed in the state `REBUILDING` | The controller had only a heartbeat from before the founding, and so took that disk for empty. A member whose disk belongs to a removed set now erases it |
| 9e88025 | 69683 | A write of 15 bytes across the 2 MiB boundary of a 70-byte file timed out during a set outage. Its client's next read showed a larger size, which no other operation explains. After another unfinished write and a truncation beyond both, the last 9 bytes were present and the first 6 were zeros | A trace showed that the write was buffered under another handle's lease and saved as one run for each chunk. The first timed out, and `fsync` reported that. Writes are atomic only within a chunk, so no promise broke. The history had not marked this write as unsynced ([test-changes.md](test-changes.md)). Publishing the runs in order was not built: it would serialize a stream's commits |
| 1d9c8d1 | 349534 | A handoff of one slot had 37 MB, nearly all of it gaps of the file use log. A source kept the uses and gaps that it had exported, and imported them again when the slot returned, so each round trip multiplied them. The slot kept returning because the move that restores the slot counts undid each leveling move between two sets below their share | Both fixed. An acquisition erases the older records of its slots, and the gaps have a bound. With only that change, the seed has the same trace up to the former abort, and passes after 50 moves. Erasing at the export was rejected, since a handoff batch can be built again. A source below its share now gives at most half of its lead: in the unit test, leveling moves 1% of the bytes, not 16% |
| 1d9c8d1 | 383933 | A founder of set 4 lost power before the founding, and returned after the leader was destroyed. The set rightly waited for a confirmation. But that disk belonged to no group, so the status gave no cause and `confirm-disks` skipped it | Fixed. Such a disk is reported as unproven once a candidate asks for its vote, and is confirmed with the group that lists it. Counting its vote without a confirmation was rejected: it may be a snapshot from before the founding |
| d2e60f2 | 594764 | A configuration server got back a disk that had been replaced, with a damaged index. It started without a membership, so it sent no pre-vote, which was the only way to learn of a removal. The leader saw the removed id at a member's address and ignored it. The store ran on two members for good | Fixed: the leader sends that disk a removal notice, and it erases itself and joins as a new member. A copy from before the disk's first leader message had the same fault, and also ignored notices. Adding the old id again was rejected: the peers have dropped the marks that could refute its proof |
| 81771e1 | 750203, 792141, 800853 | Two of the three initial configuration servers were moved, and kept running. The third was wiped, found three disks without a group in its `config_servers`, and bootstrapped a second store. It never rejoined the real one, and the administrator's client stayed with it | Fixed: a removed server refuses to be an initial member ([configuration-members.md](configuration-members.md#removed-servers)) |

The directed scenarios passed 48 seeds each on 88cd2a6, and all 68 passed 256 seeds each on 1db9e36, as did 1,024 seeds of
`corrupt-requests`. On 4315d69, with those fixes, 100,800 random seeds and 112 seeds of each directed scenario passed.
On 9e88025, the other 100,798 random seeds and 112 seeds of each of the 71 directed scenarios passed, in 68 s on 448 cores.

Five seeds of a directed scenario are too few for its time limit. `killed-leader` failed 8 of 8,000: a follower that had
just installed a checkpoint had forgotten its leader's connection, and in one seed clock drift let a follower use up its
quick campaigns while its peer still refused them. Both are fixed, and the 8,000 pass.

A coverage build of 6b9507b showed that 700 random seeds reach about 96% of the protocol lines added since 12f5c96.
Neither they nor the directed scenarios reach the expiry of abort records or defragmentation.
