# Tests that had lost a fault, an ordering or a rule

**Found by** a model that compared the tests with their history.

| Test | What it had lost | Now |
|---|---|---|
| `snapshots-under-faults` (W17) | Wiped disks | They are back, beside the replacements. No recovery started in seeds 1 to 400 |
| `return-after-revival` (W13) | The clients' burst while the former members return | It is back, and the burst after the recovery stays |
| `repeated-import-of-wide-entries`, `repeated-handoff-of-wide-entries` (W12) | The attachment before the repeated import | The import is held while clients create files. They must wait for it, and then succeed |
| The rule test of `RecallEndedProxyLeases` (W20) | A stale answer | `full-proxy-cache` checks the answer before the recall, and each of seeds 1 to 5 gives a stale one without the rule |
| `alerts-miss-faults` (W21) | `ShoalMountErrors` | It must be inactive until the first outage, and active after a call has timed out |
| `write-log-fixture.sh` (K110) | It wrote a trimmed log without an error | It installs a fixture only after `LogReplayTest` has passed. The set trimmed the entries that its paused member had acknowledged, if it was idle for long enough to flush. The script now restarts the other two members, whose new leader knows of no such entry. With a pause of 8 s after the workload, the old script failed in 2 of 2 runs, and the new one in 0 of 3 |
| `restore-brings-back-move` (W8) | A missing move was retried | It is a failure again, unless the status shows that the source's heartbeats had expired |
| `find-across-growth-and-failover`, `silent-spare-crashes-store-leader` (W9) | Too few searches or metrics replies were retried | Neither retries. Each query runs twice while the killed leaders are down, and one failed request for the metrics is a violation |
| `timed-out-write-replaces-later-write`, `shared-lock-expiry-admits-late-write` (W9) | A write that ended early was retried, whatever the reason | The first must be on a follower, and the second must have succeeded. The other retries of W9 depend only on an election's winner, the kernel's writeback, or a status that shows a spare as dead |
| The mount tests in private namespaces (W10) | A slow scan of `/proc`, and a copied mount namespace | `getcwd-stale-during-slow-scan` delays the scan, and is expected to fail. `copied-namespace-hides-changes-after-unmount` passes |
| `direct-read-into-mapping-is-lost` (W11) | The check of the buffer that ends after the read | The variants `late-check` and `late-private-check` delay that check. The first fails without its fix, and the second is expected to fail |
| `TwoRestartedProcessesContinueWithoutTheThird`, `RevokedServerNeedsAnAdministratorsSignatureToRevokeOthers` (W22) | A read without the store, and an unrevoked server's unsigned entry | `degraded-set-stops-without-store` and `UnrevokedServerNeedsAnAdministratorsSignatureToRevokeOthers`, both expected to fail |

## What the plain restoration showed

- With wiped disks, 3 of 300 seeds failed in `create_snapshot` with `ESTALE`. In each, another member of the set had also lost power, and the administrator confirmed its disk. The manual says that this invalidates the snapshots of that time.
  The scenario accepts the error only from a creation during which the first confirmation happened. Every snapshot that was acknowledged must still be readable.
- With the early burst, 2 of 200 seeds read `EIO`: the burst had written a file between the revival and the fence of another set, which marks it. Reads may give `EIO` until the losses are accepted.
- The old order of `repeated-import-of-wide-entries` cannot occur: the recovery ends only after the import. While the source is down, a creation fails within seconds, so the creations start after its return.

## The rules of `tests/promises/features` (W4 to W7)

| Rule | Now | Still accepted |
|---|---|---|
| The prefix has whole writes | An append, and every write that has returned, is whole at any size | A multiple of 1 MiB inside a failed or unfinished write at an offset, which is not buffered |
| A read's `EIO` | Only for a stream that overlaps a revival | |
| `EDQUOT` only above the limit | No exception | |
| No unexplained error | Each fault permits only its own errnos, and only since the stream's last successful sync. A partition permits only `EIO`, from a call that reports buffered writes. A confirmation evicts no client. The reads of a stream's snapshots count too | A client with a timeout of 5 s may fail once a call or its unsynced writes are that old |
| Snapshots | Every successful read is checked, also of a snapshot from the time of a loss | Errors of a snapshot that was taken during a revival, a failed creation during a confirmation, and the later state of a tree that changed during the loss |
| The default mount | It has a writer again. No partition excuses an error, and each returned write counts as saved | |

`history/features-break-promises` runs them in CTest. Its workers pause after each call, so it takes under one core.

- One short run of `recovery` reported a file that was no prefix, 2,183 bytes too long. An append of that length had given `ETIMEDOUT` and had taken effect. A stream now ends at such an append.
- A full run at a load average of 700 gave `EDQUOT` below the limit, 40 s after an election. From reading, the overload had restarted the grace period of the unlinked files, and the wait for them counted only from the election.

## Open bugs that now have a test

None of these was attempted here.

| Test | Bug |
|---|---|
| `getcwd-stale-during-slow-scan` | A rename waits only 1 s for another mount's scan of `/proc` |
| `direct-read-into-mapping-is-lost.late-private-check` | A check that ends after the read cannot find its buffer, and reports a loss |
| `degraded-set-stops-without-store` | The set has no [witness](witness-lease.md). P6 no longer exempts it |
| `UnrevokedServerNeedsAnAdministratorsSignatureToRevokeOthers` | A client enforces entries that it cannot verify, which `rotation-drops-revocations` needs |
| `stat-outlasts-request-timeout` (K92) | With the name's set running and the inode's down, `stat`, `open` and a listing took 2.1 to 2.3 timeouts, and a create 3.1. The library takes one, and so does a mount of a volume with one set |
| `failovers-keep-quota-of-removed-file` | Each leader restarts the grace period of unlinked files |
| `deep-tree-exhausts-memory-of-tree-commands.whole` | The locks of a removal grow with the square of the depth. It passed in 3 of 3 runs, in about 5 minutes |
