# Verdicts on the known issues of moves and scans

| Known issue | Test | Verdict | Evidence |
|---|---|---|---|
| A damaged table shortens a listing, and a drain then loses files | `storage/damaged-table-truncates-scan` and `.move` | Fixed | incomplete-scans.md |
| A drain is accepted although an unmeasured slot fits nowhere | `namespace/drain-accepted-with-unmeasured-slot` | Turned into a clear error | The unchanged test passes without its marker |
| A move waits while a member of its destination is down | `namespace/degraded-destination-delays-move` | No bug: a limit | Nothing is lost, and files stay available. A purge before three members have the copy would let a revival of the destination lose old files |
| A scan stalls on tombstones | | Open, as a delay | It gives no wrong answer, so its row is now among the delays. A bound in `apply` would depend on each replica's compactions, and make them diverge. A replica could instead delay the entry while a read thread records the empty ranges. That is not built, and would not cover tombstones between scattered live keys |

**Unmeasured slots.** Refusing every unfinished measurement would refuse nearly every drain of a large set. The unmeasured bytes
instead count as one slot, which is the worst case. At first, a set whose unmeasured data exceeded the free space of each other set needed `--allow-unmeasured`,
because each request measured from the start. The measurement now continues between requests, and the command repeats its request while that makes progress.
No test needs that yet: a scenario with three delayed pages also passed without it, and was removed.

**A move that 0.3.0 has handed off.** Its `ImportProgress` has no count or checksum, and the destination has served the slots since. Once its log is trimmed, a file that the copy
omitted and one that a client then removed leave the same records, so no repair is possible. An error is: the source could keep its copy until an administrator consents. That is open.

**A replaced test.** `degraded-destination-delays-move` required that the move finish with two members, which the design refuses.
With the same fault and timeouts, it now requires readable files, the cause in the output of `rebalance wait`, and the end of the move after the restart.

## A second model's attempts to refute these

| Verdict | Attempt | Result |
|---|---|---|
| An unmeasured drain is refused | Drained a set that had lost its leader | Refuted: the set counted as empty. Fixed, with `drain-of-leaderless-set-is-unmeasured`. A set still counts as empty if the store's leader has never heard from any of its members |
| A damaged table loses no file | Upgraded in the middle of such a drain | Refuted and fixed; see incomplete-scans.md |
| A wait for a degraded destination is no bug | Compared it with the promises, and the replaced test with the original | Stands. The fault model states the wait, and no call fails. The new test keeps the original's control and its 20 s limit |
| `rebalance wait` names the cause | Killed two members of the destination during a copy | It printed a growing ETA for over 16 s. A move now counts as blocked while one of its sets has no leader |
| No verification fails without a fault | `moves-verify-under-mixed-load`, also with kills, pauses and erased disks; `rmdir` with one follower dead and one lagging | No mismatch, and every rebalance finished |

incomplete-scans.md lists what remains open for listings and rebuilds. It needs a scan fault, of which none is known.
