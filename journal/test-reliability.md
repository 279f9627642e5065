# Test reliability

A release needs every test to pass in one run on a loaded machine. The fault scripts and the mount and cluster tests were read for races, and the unit tests were searched for sleeps.

## Observed failures

| Test | Cause | Change |
|---|---|---|
| `durability/restore-brings-back-move` | The test killed the source's members one by one. If a survivor reports an election first, the store knows no leader and plans no move. That status appeared in 1 of 25 trials; it is the inferred cause | Block the heartbeats, kill the members together, and wait for the move |
| `DirectoryMoveTest.WorkingDirectoryFollows` | A rename waits only 1 s for a [scan of `/proc`](directory-moves.md#a-slow-scan-outlasts-the-announcement) | The suite has its own PID namespace. The product's limit stays |
| `mount/direct-read-into-mapping-is-lost.remapped` | A product bug. The check of the buffer ran after the read had ended, found no buffer, and reported no loss. A delay of 300 ms reproduces it | The mount then reports lost stores, even if the buffer was elsewhere. The test's read into private memory waits for the check |
| `PermissionRaceTest.CheckOfAChangedFileFailsIfTheMountProcessCannotReachIt` | A copy of the mount namespace keeps the unmounted file system reachable. Beside a loop of `unshare -m`, 2 of 10 runs gave `EACCES`, and 0 of 4 in their own namespaces | That suite and the `AfterALazyUnmount` tests have their own namespaces |

## Found by reading

| Kind | Tests | Change |
|---|--:|---|
| Setup timeout of 10 to 20 s | 13 | 60 s |
| `require` for a race or a random placement | 8 | `require_timing` |
| Reading or copying files that a running server removes | 7 | Pause the server, or skip the missing file |
| A sleep instead of a condition | 4 | Wait for the condition |
| A kill that could precede the child's `mmap` | 1 | Wait for the mapping |
| A string passed as the interval of `wait_until` | 1 | `require_within` |

## Runs at a load average of 170 to 430 on 32 cores

| Run | Result |
|---|---|
| 114 tests with an expected failure or `require_timing`, 3 times each | 342 passed, with 1 repeated setup |
| 203 short fault tests, 8 at once on 4 cores | All passed |
| 1,758 C++ tests, 10 at once on 4 cores | All passed |
| 30 idle clusters for 6 s each | No change of a leader |

## Not fixed

- `SnapshotsHoldUnderFaults` failed once with an `EBUSY` of an append. Its probable cause has since been [fixed](bug-append-after-paused-open.md).
- Limits in verdicts: 1.1 s in `failover-delays-change-of-shared-file` and 0.78 s in `dead-walker-delays-write`.
- About 30 reads of a leader assume that no election follows.
- `ftruncate-gives-eintr-after-finished-append` fails if its rare race hits one of the first 10 files. It hit none in 40 runs.

## A bit flip in reused memory

`damaged-inline-blob-is-never-detected` failed in 4 of about 110 runs under load: the restarted server found a wrong checksum in the lease mark of the root, the only record that is written in that second.
The likely cause is the harness. It searches a running process's memory, spends up to a second on each copy, and then wrote to an address that the process may have reused.
It now compares those bytes again just before each write.
