# One own Raft core, for the sets and for the configuration store

Figures come from a 32-core virtual machine that other jobs kept at a load average of 10 to 90. Times per entry are
CPU times and are stable; rates and latencies are noisy.

## Why not a library

This choice was made from the libraries' documentation and sources; none of them was built or measured.

| Option | Why not |
|---|---|
| Canonical raft (Debian's `libraft-dev`) | A snapshot is one buffer in one message, and a set holds terabytes. No lease or read index. Unmaintained |
| etcd | Could hold the configuration but not the sets, so there would be two consensus systems and a second service to operate |
| NuRaft | Not packaged for Debian 12. It owns its threads, so a seeded simulator could not run it |

None of them treats a restart as a possible rollback of the disk. That rule changes vote counting, commit counting and
founding, so it cannot be added from outside. With one core, the configuration store gets the same rejoin rules, and
the same tests.

## Rejoin as an election rule

"All members have compared logs" needs no protocol of its own: it is an election in which every voter must grant. The
grace rule was a third way to count the same votes, and was wrong ([rejoin.md](rejoin.md)). Two points came from reasoning, and no test has hit them:

- Votes are not simultaneous. A member can vote, be rolled back and rejoin while another vote is still in flight. So
  such elections repeat the round, and count only the same processes. With the second round removed, 1,200 seeds of
  an earlier version of the random test still passed.
- A high-water mark is published only after a rejoin. Otherwise a rolled-back member's new mark would be
  indistinguishable from the evidence against it.

## Timeouts

| Choice | Result |
|---|---|
| Heartbeat 100 ms, election timeout 300 to 400 ms | Silent leader, simulator, 200 seeds: median 351 ms, worst 496 ms. One real `kill -9` under `shoal bench publish`: 400 ms outage, no error |
| The same heartbeat when idle | 9.3 and 10.3 ms of CPU a second for three replicas, which extrapolates to over 3 cores for 1,000 servers |
| 300 ms when idle, with a longer promise | 2.3 to 3.4 ms for three replicas. 1,000 real idle servers: 1.27 cores (one run). Failover of an idle group takes up to 300 ms longer |
| Detecting a closed connection | At first not built, since the followers must wait out the lease anyway; see [failover.md](failover.md) |

The leader counts silence in its own ticks, so that its own stall does not depose it. With 90 servers under load at a
load average of 74 to 91, the 30 sets had no election after their first.

The first hung-disk rule was "1 s behind a follower". With all disks at 1.5 s a write, one queued metadata write
was enough to trigger it. It now also requires that the follower is 4 times faster.

## Batching

Batches form at the end of a loop iteration; there is no batching timer. Appends are one-way and acknowledgements are
cumulative, so 100 concurrent proposals cost one sync a member and four messages. The leader's loop spends about 100 µs
on a lone entry, 8 µs an entry at 16 proposers and 2 µs at 512, including TLS and the storage engine.

## The bulk window

One small proposer beside 32 that write 1 MiB each; three alternating runs. Alone, the small one takes 0.4 to 0.7 ms.

| Window | Small p50 | Small p99 | Bulk MiB/s |
|---|---|---|---|
| 1 MiB | 6.1 to 6.9 ms | 17 to 22 ms | 128 to 145 |
| **2 MiB** | 5.8 to 11.7 ms | 24 to 35 ms | 170 to 319 |
| 16 MiB | 59 to 77 ms | 118 to 132 ms | 288 to 293 |

2 MiB applies while small commands arrive, and 16 MiB otherwise. The price is that small commands overtake bulk ones.
A small entry still waits for the 1 MiB entries before it in the log. To go below that, bulk payloads would have to be
replicated and synced before their entry is logged; that is not built.

## What the tests found

- A new leader treated followers that had not answered yet as dead, and paused its stream for one tick: 100 ms on every
  failover (median 451 ms) and every handover.
- A leader rolled back while a promotion was in flight left the most recent log on a learner. The learner refused the
  only candidate and could not campaign itself. Learners now campaign as the last resort.
- Removing a dead voter before promoting its successor was tried, so that losing the successor could not leave two of
  four voters. It passes through two voters. In 40,000 seeds, 8 groups stopped for good after one erased disk, and one
  lost committed entries: a deposed leader held an uncommitted two-voter membership, and won "unanimously" with the
  member whose disk had been damaged. The order is promote, then remove, with no tick in between.
- A member announced that it had rejoined before the end of its rollback was durable. A power loss brought the flag
  back, after another disk had been replaced.

The first random test used every fault in every run, and passed 1,200 seeds with term confirmation switched off. With a
random subset of faults for each seed and two compound faults, 40 of 1,200 seeds catch that. It still misses a leader
that commits an earlier term's entry by counting copies, because a term's first entry travels in the same batch.
`term_rules_test.cc` covers that rule and the second vote round.

## Discarding a state without losing the vote

A member whose disk cannot hold two states discards the old one. That used to mark it as rolled back, so one lost disk
beside it stopped the group for good (simulator seed 37752): the third member had everything, but no counted voter.

| Option | Verdict |
|---|---|
| Discard only while the other two are healthy | Not built. A disk can be lost a moment after the check, and a member that may never discard is never rebuilt, which stops the group as well |
| Let the sitting leader vouch for the member | Not built. It does not survive the leader's restart |
| **Save the log's last term and index, and vote by them** | Chosen |

A vote never needed the entries, only the position of the last one, and the member has forgotten neither its term nor
its vote. It cannot lead until its real log has passed that position. The position blocks no useful candidate: the
discard requires a committed entry beyond the log's end, and the majority that committed it is more recent.

## Four voters

Promote-then-remove left a window: with the old voter dead and the new one lost too, two of four were no majority,
although both held everything. Removing first had failed (above). The promotion is now a joint consensus of the old three
and the new three. That adds one quorum to "any three of four": the two members that stay.

- It is still one entry to promote and one to remove, and every quorum contains a majority of the old and of the new
  voters, so the arguments for rejoin and for unanimous elections carry over.
- Only one of the two swapped voters may be removed next. Without a member that stays, the two swapped ones would be a
  majority that misses the new quorum. If the desired members change so, the leader first logs plain four voters.
- A swapped voter can now rejoin without the candidate that it voted for, so such elections repeat their vote round.
