# Tests of open bugs

A model compared the rows of lost data, wrong answers, security and stops in `docs/known-issues.md` with the expected failures, and wrote these tests for rows that had none.
Each passes with `--control`. None of those rows turned out to be fixed.

| Row | Test in `tests/faults` |
|---|---|
| K14, K19: a revival undoes an overwrite of a small file, or a snapshot of `/` | `durability/revival-hides-loss-within-set`, `.snapshot` |
| K15: three former members confirm a write | `durability/isolated-former-set-confirms-write` |
| The survivor was down for more periods than `--keep` counts | `durability/revival-leaves-no-readable-snapshot` |
| K28, K29: the kernel splits an untraceable caller's write or append | `mount/hidden-writes-tear-chunk`, `mount/hidden-vectored-append-is-split` |
| K33: no `ETXTBSY` | `programs/running-program-lacks-etxtbsy`, `.mapping` |
| K47: clock rates differ | `caches/slow-clock-prolongs-lease` |
| K36, K38: a mount misses a directory's rename at a failover | `mount/missed-rename-keeps-old-directory`, `.inotify` |
| K39: `directory_cache` on a frozen mount | `caches/frozen-directory-cache-gives-old-acl` |
| K116: the internal `open` | `caches/file-watch-reports-internal-open` |
| A symbolic link before the last name is replaced | `mount/replaced-parent-link-gives-old-mtime` |
| K41: a failed rename's destination shows as deleted | `mount/hidden-rename-shows-destination-as-deleted` |
| A lookup times out before Linux 7.3 | `mount/lookup-timeout-detaches-file-mount`. It must pass on 7.3, and fail as expected in CI's guest with 6.12. Its marker first had `may_pass`, so that it could fail on no kernel; it now has `before_linux` |
| K44: a bit flips in RocksDB's block cache | `durability/flipped-cached-key-hides-file` |
| K55: a revoked name is issued again | `access/reissued-revoked-name-is-accepted` |
| K52: one credential takes all connections | `access/read-only-clients-exclude-writer` |
| K58: root squash outside the PID namespace | `access/root-squash-misjudges-hidden-caller`, `.group`, `.root` |
| K64: a reboot beside a dead member | `durability/reboot-stops-degraded-set` |
| K66: a revived or confirmed set waits for a set that is down | `durability/outage-stops-recovering-set`, `.confirmation` |
| K65: a recovery evicts all clients | `durability/recovery-evicts-clients-of-intact-set` |
| Truncations under an undo window keep their space | `storage/undo-window-keeps-truncated-space` |

Two first versions showed a violation that was not the bug, which only their controls revealed: a copy that failed because its destination existed, and a timeout of 20 s within a recovery of 31 s.
With all sets down, the lookup's test passed on 6.12 too. It needs the name on a running set.

## Rows without a marked test

Only K26 was attempted. For the others, the last column is the reason not to.

| Row | Obstacle |
|---|---|
| K5, K6: `sync` or `syncfs` with the barrier | `sync` waits for the stopped mounts of concurrent tests. The kill needs Linux 6.15 to 6.17, which the suite lacks. Heavy writeback needs [about 3 GiB of modified pages](bug-fault-outlasts-sync-barrier.md#k6-which-stays-open) |
| K113: a SETATTR beside two growths | An instrumented mount [never reached that state](bug-growth-discards-stores.md) |
| K9: a server is restored with its memory | The suite cannot restore a process. The marker of that row covers the restored disk |
| K16, K17: a drain or a handoff under an earlier release | Each needs a new fixture, and so a build of 0.3.0 |
| K18: a wrong scan before the migration's end | No fault is known that makes a scan wrong |
| K22: 100,000 open files, or tens of GiB of pages | It takes [over 500 s](bug-stopped-mount-with-large-mapping-serves-old-bytes.md#still-open). The markers of that row cover modified pages and a frozen watchdog |
| K26: a truncation overtakes a writer that sleeps on a page | A stress test [showed no zeros](verdicts-size.md#remedies-for-the-open-rows) |
| The S3 gateway's mount dies during a request | It has not been observed |
| 32 bits of an inode number | A likely collision needs about 200,000 hard-linked files |
| K49, K50, K53: a client credential gives access to every file; stolen keys | Most cases need a program that imitates a client or a server. `access/namespace-ids-need-consent` shows that a client chooses its own ids |
| The stops on a shared disk after a catch-up, on a full index, after repeated revivals, in a rebuild or a drain, and in RocksDB | They need several faults or a long load, or have not been observed |
