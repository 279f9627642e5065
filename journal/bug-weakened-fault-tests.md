# Tests that had lost a fault, an ordering or a rule

**Found by** a model that compared the tests with their history. The restored checks showed no bug of the product.

| Test | What it had lost | Now |
|---|---|---|
| `snapshots-under-faults` (W17) | Wiped disks | They are back, beside the replacements. No recovery started in seeds 1 to 400 |
| `return-after-revival` (W13) | The clients' burst while the former members return | It is back, and the burst after the recovery stays |
| `repeated-import-of-wide-entries`, `repeated-handoff-of-wide-entries` (W12) | The attachment before the repeated import | The import is held while clients create files. They must wait for it, and then succeed |
| The rule test of `RecallEndedProxyLeases` (W20) | A stale answer | `full-proxy-cache` checks the answer before the recall, and each of seeds 1 to 5 gives a stale one without the rule |
| `alerts-miss-faults` (W21) | `ShoalMountErrors` | It must be inactive until the first outage. No running cluster is required to activate it |
| `write-log-fixture.sh` (K110) | It wrote a trimmed log without an error | It installs a fixture only after `LogReplayTest` has passed. Why a log is sometimes trimmed is not diagnosed |

## What the plain restoration showed

- With wiped disks, 3 of 300 seeds failed in `create_snapshot` with `ESTALE`. In each, another member of the set had also lost power, and the administrator confirmed its disk. The manual says that this invalidates the snapshots of that time.
  The scenario accepts the error only from a creation during which the first confirmation happened. Every snapshot that was acknowledged must still be readable.
- With the early burst, 2 of 200 seeds read `EIO`: the burst had written a file between the revival and the fence of another set, which marks it. Reads may give `EIO` until the losses are accepted.
- The old order of `repeated-import-of-wide-entries` cannot occur: the recovery ends only after the import. While the source is down, a creation fails within seconds, so the creations start after its return.

## The rules of `tests/promises/features` (W4 to W7)

| Rule | Now | Still accepted |
|---|---|---|
| The prefix has whole writes | An append is whole at any size. Another write can end only at a multiple of 1 MiB | That multiple inside a failed or unfinished write at an offset, since the record does not show whether it was buffered, and inside one that the kernel splits |
| A read's `EIO` | Only for a stream that overlaps a revival, not a confirmation or a repair | |
| `EDQUOT` only above the limit | No exception | |
| No unexplained error | Each fault permits only its own errnos | Those errnos for the rest of a stream |
| Snapshots | Those after the recovery are checked. The plan accepts the losses first, so that they are readable | The state of a tree whose changes may be lost |

The plans `faults` and `recovery` each passed once with these rules. One short run of `recovery` reported a file that was no prefix, 2,183 bytes too long.
An append of that length had given `ETIMEDOUT` and had taken effect, and the workload went on as if it had not. A stream now ends at such an append.
CTest still runs no plan: too few runs have shown that a short one gives the same verdict under any load.
