# Audit of changed tests

## Problem

A fault test that is changed until it passes proves nothing. So each commit that changed or removed a check, limit,
workload or seed in `tests/unit/raft`, `tests/simulation` or `tests/promises` was read by a model that had not written it,
and judged against the fault model in `docs/guarantees.md`. The first audit ends at `0ed9bdb`.
Commits that only add tests or rename are not listed. Changes made
before a test's first commit are not in the history, and were not audited. No commit changed a seed or a seed count.

## Verdicts

| Commit | Change | Verdict |
|---|---|---|
| `0872819` | Raft: no disk copy from before the member id is durable; a member is healthy once it publishes a mark | As strict. Such a copy is an empty disk, which the test still injects. The mark requires a finished rejoin |
| `96fdddf` | Raft: the read-index test waits 1 s, not 2 s | As strict. The wait only lets the lease expire, which the test asserts |
| `8fc396c` | Raft: a subset of faults for each seed; one latent bit flip at a time | As strict. Flips on two replicas are outside the fault model, and a flip may still overlap another disk's loss |
| `aee901d` | Raft: 1 s between a member's death and its replacement | Stricter: it adds a check of the voter count. The random test still changes members without a delay |
| `4fd93d6` | Raft: the small-disk rebuild must also finish | Stricter |
| `1e79c75` | Simulation: convergence also asks the servers | Stricter |
| `e70b504`, `1821e52` | The search is pruned, masks unread bytes and tries stricter models first | As strict. Exceeding the budget still fails the seed |
| `9abfbf7` | The namespace and each file's data are searched separately | As strict for P1 to P3. The size in a `stat` is no longer tied to the same instant as its mode and link count, which is not promised |
| `14e87fb`, `6d991df` | A striped write may repeat its chunks, or show a part | **Weaker than the first model, and than the guarantees.** They allowed it only during a concurrent change, the model after any since the file was opened. The system does what the model says, so the guarantees now state that. Returned writes are checked as before |
| `3e65220` | Every random seed allowed `EIO` for buffered writes | **Weaker; restored.** It would have hidden the loss of a healthy client's writes. `EIO` is now allowed only after a client was paused or isolated, or the network or a lease renewal was disturbed. Seeds 1 to 3,300 pass |
| `3e65220` | A cached read may miss a write that has not returned | Within the guarantees |
| `eb750b6` | An erased disk counts as a fault until its member has left | **Narrower.** Losing the new disk among four voters stops the set although two servers are intact. No data is lost, and the alternative lost some (`raft.md`). The fault model now states the case |
| `4878c5f` | Seeds with a 5 s request timeout wait two write lease terms before timeouts fail them | As strict. The guarantees allow a delay of one term, and the other seeds allow no timeout at any time |
| `3e9bf0d` | A snapshot is restored only under the same member id | As strict. Those seeds disable the grace period, which a lost disk needs. `storage-replaced-disk` and restored copies cover the other case |
| `36b2a55` | 2,600 reads, not 160, before a lease is tested | Stricter: it reaches the longest term again |
| `ac666c0` | Reads of 2 bytes or more may use any replica | Stricter: small reads exercise the new path, and its fallback the old one |
| `675d1eb` | Promises: a short read is followed by one more `pread`, whose error counts | As strict. If that succeeds, the short content is still judged; an error is still judged against the faults |
| `cf21028` | Promises: more lanes | Stricter |
| `bc42e4a` | Promises: `ESTALE` is allowed for an open file | Approved. It needs 20 s of overlap with that client's isolation and a concurrent rename over the file, which is the documented exception, and has a test for each condition |
| `bc42e4a` | Promises: a sync covers all earlier versions | Stricter |
| `c679eee` | The missing index flush must be caught by a directed scenario, not by random seeds | As strict: the test still fails unless the removal of the rule is detected, and the random seeds are unchanged |

## Rules that no test covered

Each rule was taken out of a copy of the source, and the new test failed.

| Rule taken out | Test that fails |
|---|---|
| Only an entry of the current term commits by counting | `TermRulesTest.EntryOfAnEarlierTermOnAMajorityIsNotCommitted` |
| The second vote round, or only its comparison of incarnations | `TermRulesTest.VoteThatItsVoterLostDuringTheRoundElectsNobody` |
| No lock is granted until every chunk is fenced | `read-after-expired-lock`, 10 of 10 seeds |

The first versions of the last two passed without the comparison of incarnations and without the wait. A voter that loses
power does not answer the second round at all, and a write that is repeated after a timeout arrives after the fence anyway.

## Late changes

Checked by a model that wrote neither.

| Change | Verdict |
|---|---|
| The missing index flush is caught by `power-loss-after-reclaim` instead of random seeds | As strict: the test still fails unless the disabled rule is caught, and the random seeds still run with the rule on |
| The `rm -rf` experiment waits for intents before it counts entries | As strict: an entry that is left after its transaction has resolved still fails it. The long run was not repeated |

## Changes for release 0.2.0

Every commit after `12f5c96` that changes an existing file under `tests/` was read by a model that wrote no product code and did
not read it. Commits that only add tests, or follow a renamed interface, are not listed.

| Commit | Change | Verdict |
|---|---|---|
| `7986a26` | Discarding the state for a rebuild is no longer data loss | Two assertions were inverted with the design. As strict: the flag kept the member from electing a candidate that lacks its entries, and `CandidateBehindTheDiscardedLogGetsNoVote` now checks that directly |
| `38e56e3`, `7f4b294` | Wire version 2; a removed server has the state `REMOVED` | As strict. Only the expected constants differ |
| `753e39a` | The examples in `--help` must name the whole command, also for groups of commands | Stricter |
| `a7c3506` | The model no longer allows repeated chunk writes, truncated attempts, or cached reads that miss a write. An unsynced write takes effect within its call or never | Stricter. This ends the allowances of `14e87fb`, `6d991df` and `3e65220`. The lookahead only prunes, so it cannot accept a wrong history |
| `a7c3506` | A write across chunks is ordered against a concurrent truncation chunk by chunk. A fenced write across the end of the file repeats only its tail | **Weaker in these two cases.** Both are within the guarantees, which promise atomicity only within a chunk and state the second case. Writes that race with nothing are checked as before |
| `e10e948` | A buffered write whose `fsync` reports `ENOSPC` may have taken effect | **Weaker**, but the old rule had no basis: no document promises that a failed `fsync` undoes a write, and `shoal.h` says the opposite of a failed write. A successful `fsync` is checked as before |
| `e10e948` | Lock clients join the random workload; `chmod` errors are compared with the reference | Stricter. A lock may expire only after the faults that already allow `EIO`, or a disturbed lock request. Lock clients never use the 5 s request timeout, so a write that times out under a lock is not tested |
| `eddcd37` | Each seed chooses the limit for inline blobs | Stricter. As with every new random choice, a seed now gives another run, so old failures need directed scenarios |
| `e2b4334`, `d1f3e67` | Tests of table ingestion and of spinning workers are removed | The features were removed too |
| `797a7ae`, `5bb8c26` | Kill points, `late-commit` and `late-resolution` gain parallel variants; half of the random removals look the name up first | Stricter. The serial variants remain, and each disabled rule must still be caught in both |
| `080d5fc` | `listing-with-lagging-clock` first changes the directory | As strict. That forces the pinned listing, which the scenario is about; the new path has its own scenario and rule |
| `71bce70`, `4cde35c` | `late-widening-copy` and `SilentLeaderIsReplacedWithinOneSecond` move to other files | Same steps, seeds and limits |
| `6b9507b`, `0be8718` | A saturated core is a new fault; the middle limit for inline blobs is 12 bytes | Stricter: more seeds keep their small writes in the log |
| `f039a71` | The spin for an expected completion equals the limit instead of exceeding it | Follows a change of policy, and the assertion is now exact |
| `4273203` | The hint at another wire version is expected on the second connection | As strict. Both assertions remain, and one was added for the first connection, which now begins with a ticket |
| `b7694ee` | `PlannedVolume` moves to a header | The same checks |
| `e047929` | Cluster tests wait for a killed server's exit, not for its command line to vanish | Stricter. The test restarted servers that had not exited; the timeout is unchanged |
| `279634e` | Contention must spread more than half of the files, instead of leaving the directory wide | Stricter for the case that must widen. The case of one session now checks only its own files, so a widening after them would pass: **slightly weaker**, and no promise depends on it |
| `157b8b2` | The handover tests block the transfer by isolating the leader | As strict: the same assertions, on a proposal that is certain to be held |
| `ce952cc` | The new disk of a replaced member may be erased again | Stricter. It undoes `eb750b6` |
| `d9a3ed5` | Promises: the request count leaves out `trim_chunks` | As strict, as judged by a model that had not written it: servers refuse that request from every client credential, so it can hide no lookup |
| `d038aa5` | The model forgets a chunk write that a fence discarded wholly | As strict. That write had to be repeated from its start already, so only two search states merge |
| `8371730`, `f69b769` | Shared helpers and new names | No assertion, limit or option changed |

This audit ends at `4315d69`.

## Seed 69683

Checked from the trace and the source, without a run, by a model that had not written the change.

| Commit | Change | Verdict |
|---|---|---|
| `5a3d464` | A write whose own `fsync` times out is recorded as unsynced, as it already was for a file that stays open | **Weaker, within the guarantees of `08cbbdb`: the test was wrong.** P1 needs a successful `fsync`, and a write is atomic only within a chunk. This one lay wholly beyond the end of the file, so the order for a write across the end does not apply. No longer detected: such a write that begins beyond the first chunk and crosses a chunk boundary shows only one of its two parts, or both at different times in either order, even if it was not buffered. A torn chunk, a repeated write and a loss after a successful `fsync` still fail. That commit also counted the write twice towards the limit of indeterminate operations, which could shorten a seed. It counts once again, and seed 69683 passes with its original 147 operations |

## Changes for release 0.3.0

Every change from `32c6581` to `5125452` to a file under `tests/` that existed then was read by a model that had written none of them.
Added tests and renamed interfaces are not listed. No seed range changed, and every scenario and rule test still exists.

| Commit | Change | Verdict |
|---|---|---|
| `efc4e1c` | Each disabled rule must fail with output that matches a pattern | Stricter: any failure passed before, also a crash. The patterns of `RefuseDuplicateImport` and `StopServingAtHandoff` accept any non-linearizable history |
| `a3668a0` | `power-loss-two-return`, `discard-beside-lost-disk` and three Raft tests confirm the disks, where the grace period used to expire | Follows the design: two rebooted members now wait. The checks of the data are the same, and all but the second also assert that the members waited or were unproven |
| `a3668a0` | The two Raft tests and the ballot test of the grace period are replaced | Stricter for safety: no leader for 1 min, not 5 s. Stricter for restarts: a leader within 1 s, not 6 s |
| `a3668a0` | Raft's random runs without traceless rollbacks confirm each disk after 1 s | As strict: their grace period was 1 s. The other runs must still recover with no confirmation |
| `a3668a0` | After random faults that damaged a disk, the administrator confirms disks every 5 s | As strict. A group whose voters all run is refused, so it must still recover by itself |
| `a3668a0`, `e2a7be8` | Restored snapshots are combined with lost disks, lagging members and former hosts, with or without a reboot | Stricter |
| `a3668a0` | The old-snapshot scenarios and `deposed-leader-and-rollback` stay partitioned for 20 s, not 2.5 s | Stricter |
| `a3668a0` | A Raft member is healthy once its mark has a boot count, not a member id | As strict: that field now shows the finished rejoin |
| `767476e` | The simulator shortens `max_discard_delay` from 10 min to 6 or 20 s | As strict for safety. Its time limits no longer describe the default: with a full member and another down, a set commits nothing for 10 min. Two tests in `DiscardTest` cover the default |
| `99271a0` | A simulated connection that has carried an admission signal is reset 2 s after it loses a packet. Signals are not repeated or reordered | As strict: TCP behaves so. Requests and replies are still dropped, repeated and reordered on every connection |
| `048741b`, `1be5ac3`, `a8c4689` | `SEEK_HOLE` after one byte expects the end of its block; `fallocate` and ACLs leave the list of unsupported calls | As strict, and `st_blocks` is now exact. Another mode and another attribute name must still fail |
| `a8c4689` | `dev` no longer needs `default_permissions` | Stricter: the option must always be there |
| `a8c4689` | Two assertions on alias nodes left `NodeTable` with its parameter | As strict. `OnlyConsecutiveLookupsOfTwoNamesAreARename` covers the decision, and the unchanged `ExactlyOneOfTwoEqualRenamesSucceeds` the result |
| `c8e9a38`, `99271a0` | Wire version 3; the first invalid frame kind is 7 | As strict |
| `b559dbc` | `LockQueuesTest` is rewritten for requests that the leader holds | As strict: it has the same checks of order, conflicts and silent waiters |
| `b2a163e` | None, but the unit tests and the fuzzer kept sending `finish_widening` in the form of disk format 2 | **Weaker; restored.** They now send what a leader sends. Two tests of `Move` cover the old forms |
| `f20e890` | A disabled rule's seeds run until one fails with the pattern; other failures before it are ignored | Weaker than `efc4e1c`, stricter than `32c6581`, where any failure passed |
| `5125452` | The promise checker no longer excuses `EIO` from a killed mount for a call that was pending for 45 s | Stricter |
| `5125452` | It allows `ESTALE` after 20 s of isolation for an unlinked file, as for a replaced one | **Weaker, within the documented limit**, which covers both. No longer detected: `ESTALE` from a read that overlaps both an `unlink` of its path and 20 s of its client's isolation |
| `5125452` | Reads of an open file stop after the first error | As strict: that error is recorded. The other new allowances apply only to new workloads |

### From `5125452` to `7546595`, and the checker's mapping allowances

Read by a model that had written none of these changes, nor the checker. Added tests are not listed. No seed, limit or timing changed.

| Commit | Change | Verdict |
|---|---|---|
| `70c98e1` | Reads through held descriptors must be atomic, except `sendfile` on a mount. The workload no longer sets file times back | Stricter. The times served a rule by age that is gone. No workload calls `utimensat` now |
| `8d37378` | The simulator's model of a kernel keeps a size for at least 0.7 s | Stricter: it checks the size for longer |
| `aa4ba5d` | The two write bursts on a leased file buffer a large write, and one counts the requests | Stricter |
| Up to `025acba` | A read-only client may not send `announce_move` | Stricter |
| `7546595` | A comment is removed | No assertion changed |
| `5125452` | A load may miss a write in progress that an earlier call has seen | **Weaker than the rule for reads, within P3,** which covers calls that have returned. It must still see those, and every store that was seen. Not detected: two loads that go backwards during one write |
| `5125452` | After a kill, a call of a mapping workload may fail with `ENOTCONN` | **Right, but wider than needed.** It has no time limit and is not restricted to `SIGBUS`, so these workloads miss a later crash of that mount. The other workloads report one |
| `b9ff8cf` | An `msync` after an isolation may fail with `EIO` | Right: only the first after a store that began before the isolation ended. As for buffered writes, it does not require 12 s of isolation |

That model then made these changes, which no second reader has checked:

| Change | Effect |
|---|---|
| A `pread` may fail with `ENOSPC` or `EIO` between a store and its `msync`, if that fails likewise on the same mount and file | **Weaker, as the kernel [forces](kernel-limits.md).** The `msync` must itself be allowed to fail. Not detected: a second such read in that interval |
| The store before a late `msync` must be the same client's | Stricter |
| `ADirectReadFailsIfItsMappedBufferIsRemoved` moves to a fixture that four new tests share | The same steps and assertions |

A third reader checked the audit's own changes: the current form of `finish_widening` in two tests, the refusal of `announce_move`, and the
allowance for a `pread` between a store and its failed `msync`. The first two are as strict as before. The last accepts one more error, only
where that `msync` is itself allowed to fail.

A second reader checked the one `EBUSY` that `QueuedAppendsKeepTheirPositionsWhileTheMountIsStopped` has allowed since `853e871` added it.
It is justified: `SIGSTOP` can fall between `restore_size_for_appends` and the reply, and `docs/posix.md` states the error. The failed append
writes nothing, which the final size checks. It restores the size before its reply, so each stop causes at most one failure. With two stops
the limit is thus stricter than the design, and could rarely fail a correct mount. Not detected: another cause of a single `EBUSY`.

The fault injector no longer restores an old disk in a set that already has a damaged member. A second reader agreed: the fault model allows
one, and the logs of seeds 1 to 400 are unchanged. Before Linux 6.6, the tests of shared mappings now pass `page_cache`, which was that kernel's
default; their assertions are unchanged. A second reader checked `ad56962`: it adds only calls of `enable_shared_mappings`, which does nothing from 6.6 on.
Before 6.6 it gives both mounts and all later ones the former default, so those tests are as strict as before. On such kernels the private mapping of
`AMappingShowsAnotherMountsWritesAndAppends` and the random operations are not tested with the new default.

### From `05fad18` to `d5c21fe`

A reader who wrote none of these commits checked every change to an existing test and to the promise checker.

| Change | Verdict |
|---|---|
| Four `MappedBufferTest` cases require the first read to succeed, in place of `EBUSY` and a repetition. They also check the bytes in the mapping | Stricter |
| `ACachedWriteIsKeptBesideAnotherMountsTruncation` is enabled. Before Linux 6.6 it allows `EBUSY`, and then requires the repetition to succeed | Stricter. The other callers of its helper allow no error |
| `CommandLineTest` expects exit code 2, not 1, for ten invalid server configurations | Intended: that code stops systemd's restarts. The expected messages are unchanged |
| `QuantityTest` no longer expects `1.5GiB`, `1MB`, `1 MiB` and `1m30s` to fail | Intended. Each of these forms has a case with an exact value, and every other rejection remains |
| `SessionTicketTest` requires a truncated identity to yield another key, not no ticket. The case for `decode_ticket` is gone with that function | Justified: an identity has a variable length, so a prefix can parse. Only the key authenticates |
| `LaterCallsGoToTheOtherMembers` gave its router a session, so it no longer covered a server's router | **Mended:** there is one test for each |
| `StopsOnADamagedIndexAndRestartsEmpty` expects `kUnavailable`, not a missing key. `TestSet` aborts on a read outside the read set | Stricter |
| The random requests of `RequestSequence` get their slot list from the operation's descriptor | The same operations get one, and the two of eviction |
| `ModelCache` keeps a size until the watch's expiry plus `kSizeGracePeriod` | Intended: it follows the mount's new rule. The assertions are unchanged |
| The fault injector also changes configuration servers | No fault or limit is removed, but the random seeds draw other schedules |
| Before Linux 6.6, the checker's mounts have `page_cache`, and it opens files with `O_DIRECT` | Unchanged from 6.6 on. **Weaker before:** the checker covers neither a default mount nor a cached descriptor there. Its mapping workloads need that option, and cached reads are not atomic. Not mended, since no such kernel was available |
| `LeaderWithHungDiskHandsOver` expects a small write to succeed within 20 ms, and `kUnavailable` only for a bulk write | Intended: a commit no longer waits for the leader's disk. The limit of 2 s for the handover is unchanged |
| Renames, and reads that return a `Result` | The same values and assertions. No assertion now tests success where it tested a value |

The new `DirectReadsAreKeptWhileTheirBufferIsReplacedContinuously` would have passed if every read had failed with `EBUSY`. It now requires a successful one.

### Unit and simulator tests from `869f2c2` to `d98e6e2`

A reader who wrote none of these commits checked every change to an existing unit or simulator test.

| Change | Verdict |
|---|---|
| `LeaderWithHungDiskHandsOver` | Confirmed as above. It adds a read and a limit of 20 ms |
| `SpinPolicyTest` names its 800 µs, and tests the default in place of an explicit 0 | Intended: the default is now 0. The assertions are unchanged |
| `ThreadStatusTest` passes a string, not a stream | The same input and assertions |
| `reply_writer_test.cc` is deleted | Justified: so is the class |
| Every simulated client enables short leases, as a mount does | No assertion is changed. But no scenario had the library's setting, in which those reads go to the servers. **Mended:** `random-without-short-leases` has it |
| A slow disk also has a cold index. `RequestSequence` also fills 32-bit signed fields | Stricter. No fault or limit is removed |

### Mount tests and the checker from `d5c21fe` to `d98e6e2`

A reader who wrote none of these commits checked every change to an existing mount test and to the promise checker.

| Change | Verdict |
|---|---|
| The checker's atomic reads beside a change in place use `O_DIRECT` | Intended: a cached read is not atomic. **Weaker:** the slow runners then never read through the page cache, and the `cached-*` files are never quiet. **Mended** by the `quiet-*` workloads. That a plain read of a changing file is atomic now follows only from `DirectDescriptorsAndChangedFilesBypassThePageCache` |
| The same, in the workloads' own tests | Two failed with `EINVAL` on a local disk. **Mended:** a local directory is opened without `O_DIRECT`. The assertions are unchanged |
| A third of the `cached-*` observers use `sendfile`, not half | The new third uses plain `read`. The rules are unchanged |
| `CreationTest` first creates files concurrently | It keeps the commit in OPEN under test. **Narrower:** most cases missed the commit in MKNOD, which a lone creator now gets. **Mended:** each case runs in both ways |
| `FailedCreationRemovesNoFileOfACoveringMount` does the same | Justified: only a commit in OPEN has a retraction |
| `WatcherIsNotLeftWithAFileWhoseCreationFailed` does so in half of its iterations | Both ways are covered, with the same assertions |
| `NewMappingAfterALazyUnmountNeedsAnOpenDirectory` opens its writable descriptor after the unmount | Justified: an earlier one now keeps a path to the mount, which `SavesStoresAfterALazyUnmount` tests. Both expected results are unchanged |

The checker also missed the prefetch for walks: a run of 183,908 calls sent 3 `read_batch` requests. With `--workloads quiet,walk`, a run of
254,123 calls sent 1,089, and 18,277 `proxy_read`. One mount got 17,373 LOOKUPs for about 200,000 path components, and 26,115 READs for
37,682 calls of `pread`. The load average was about 100 on 32 cores. With all workloads and a load of 200, the new walks prefetched almost nothing.

## The random workload's use of proxies

`Simulation.without.WaitOutPreviousProxy.random` showed that the random workload uses proxies. After `672a11e` changed the traces, none of its 400 seeds
failed. `RecallEndedProxyLeases` replaces that rule there, with the same seeds and pattern: seeds 54, 85 and 177 of the first 200 fail without it.
An independent reader found it as strict for that purpose. Only `proxy-failover` now shows a stale read after a proxy's failover.

The same reader found the test changes of `08981a2`, `30e01c7` and `226c6f5` as strict as before, those of `2c76762` and `eb55ba9` stricter,
and those of `e9b0f03` and `5d7e319` justified.

`AnAppendFlagOverwritesNothingAfterALazyUnmount` also passes without the fix that it came with, so it does not provoke that race.

## From `7691dfe` to `38f91ad6`

A model that had written none of them read every change to a test of `7691dfe`, and every change to a later test after its first commit.
It did not compare the fault tests' first commits with the testers' scripts. Added cases, renamed interfaces and deleted markers are not listed.
"Fails on `7691dfe`" means that it ran the changed test on that commit, and saw the bug.

### Weaker, and restored

No second reader has checked these restorations.

| Test | What it had stopped detecting | Restoration |
|---|---|---|
| `revival-after-unrecorded-handoff` | The handoff never happened, in 5 of 5 seeds: a move no longer copies while the store is down | It withholds the replies to the orders, and asserts an unrecorded handoff |
| `writer-through-failovers`, `write-burst-on-leased-file`, `write-burst-with-cut-off-holder` | Deleted with write leases, although page leases have the same promises | Rewritten for a page lease with the same time limits, the first as `page-holder-through-failovers`. The count of writes is omitted, since a page lease refuses each once |
| `NameCoherenceTest` | It no longer required a cached answer before the change | It repeats the probe until some call sends no request to a server |
| `DirectoryThatWasMovedAndRemovedDoesNotLeadToItsOldParent` | The move became an unannounced one | A second test has the announced move |
| The checker's `SIGBUS` | Excused after the fence of a mere reader, and on a mount that had restarted | Neither is excused |
| `commit-stall-fences-live-writer` | An error of the last write was only logged | It fails the test |
| `new-file-shows-as-deleted.polling` | Any rate of wrong paths was an expected failure | Over 5% fails. **Still weaker** than the mount test, which allowed none and was therefore flaky |
| `partitioned-reader-blocks-writers` | Unchanged, but its 20 s would have allowed a fence of the reader | 10 s for a reader. The write takes 0.6 s |

### Weaker, and not restored

| Test | No longer detected | Reason |
|---|---|---|
| Mounts in a PID namespace run without LeakSanitizer | Leaks on the paths of callers without a process id | The sanitizer needs that namespace's `/proc`. Not attempted |
| `inherited-descriptor-loses-position`, `io-uring-reads-quiet-file` | The first accepts `EIO` for the second read. The second became an expected failure | An open bug in the README, and a regression for unchanged files. Both still fail on a repeated byte |
| `undecided-directory-time` | An aborted rename advances its directory's times | The product does so, which only the journal said. `docs/posix.md` now does |
| `revival-leaves-file-without-name` | It runs `fsck --repair` first, and accepts a name in `/lost+found` | That is the documented procedure, outside P1. Its variant `early-removal` removes a name first |
| `ProxyTestBed::connect_reader` | It skips sessions whose 8 candidate slots have one owner | They have no second proxy |

### Changed with the documented behaviour

| Behaviour | Tests |
|---|---|
| Writes are not buffered | Calls of `sync`, `append-after-fence`, `recalled-writer` and two cases of `OpenFileTest` are gone. `SyncfsTest` loses stores instead. `late-fenced-write` and `evicted-reader` still catch their disabled rules. `StreamingTest` writes concurrently |
| The kernel has no timeouts, and a create commits in MKNOD | The four deleted unit tests of `fuse`, the counts of kernel requests, the retractions in `CreationEventsTest` and `MountPointTest`, the parameter of `CreationTest`, `NodeTable`, the set-up of `UntraceableCallerTest` |
| Quiet files use direct I/O | `QuietFileTest` and `expired-write-leaves-stale-pages` use an untraceable caller, and now assert a cached handle. `slow-root-call-breaks-cached-reads` uses `sendfile` and a mapping |
| Walks prefetch no content | `walk-requests` compares sizes instead of reading. Its limits are unchanged |
| Moves wait for every voter of the destination | `revival-after-move-loses-old-names`, `revival-of-new-owner`, `late-initial-member`. `revival-before-recorded-import` has the former case of the second |
| Heartbeats are relayed | `unreachable-config-leader` adds a check, and `unreachable-config-store` has its former state |
| Single results | A reservation survives a crash; an incomplete revocation exits with 1; `DamagedBlobsTest` counts the file as a fourth fault; a fenced mapping gets `SIGBUS`; a late truncation succeeds; only a persistent read error empties a server; fsck lists every named file; wire version 4 |

### As strict, or stricter

| Tests | Evidence |
|---|---|
| `namespace/handoff-to-full-set`, `shared-file-system-overfills` | Both fail on `7691dfe`. Their earlier workloads pass too, the second also with 384 MiB |
| Both `defragmentation-*`, the three `slow-root-call-*`, `cached-read-mixes-two-writes`, `expired-write-leaves-stale-pages`, `resume-leaves-partial-files`, `stream-threads-take-last-descriptors`, `commit-stall-fences-live-writer` | Each fails on `7691dfe` |
| `syncfs-misses-lost-write`, `replacement-spreads-divergence` | By reading. On `7691dfe` both end with an error: a write gives `EIO`, and the host mark has another format |
| `syncfs-overlaps-kill-of-mount` | A success is accepted only if the files have the stores |
| `utimensat-takes-effect-twice` | If the time becomes visible during the pause, the steps are the original ones |
| `revival-after-unrecorded-move`, `revival-after-widening-and-move`, `revival-of-waiting-source`, `rename-during-batch` | Each asserts that it has reached its trigger |
| `store-rollback-reuses-move-epoch`, `damaged-blob-stops-move`, `safe-to-stop-counts-stalled-member` | Narrower conditions for a pass. The first ends at the store's warning, and reads no file |
| `watchdog-late-with-many-open-files`, `append-fails-long-after-a-pause` | The same limits. They reserve more cores, and so run beside fewer tests |
| The simulator's model and rule tests | No returned write may be lost, no timed-out one may take effect later, and a seed must pass with its rule |
| The checker's other rules | Plain reads must be atomic, and `EIO` needs 12 s of isolation. `stalled-call` replaces a limit of 45 s that applied only before a kill. With its 15 s for load, it cannot verify a documented bound of a few seconds |

### Fixes without an effective test

| Row | State |
|---|---|
| K122, writers that fence each other | Obsolete: `a1b8ad05` removed that limit |
| K122, `FUSE_HAS_SYNCFS` | Later kernel patches have bit 44 as unchanged context. The flag is still untested |
| The rest of K122: the append after a lazy unmount, and a late LOOKUP that undoes a move | Open, not attempted. Both have a fix and no known misbehaviour, so there is no expected failure |
| K64 | [Open](bug-open-without-attempt.md#other-rows) |

## Lost stores are reported to a file's other descriptors

**A rule was relaxed after a failing run.** The full plan reported `EIO` from one `close` and one `fsync`, of plain writers of a file in which their fenced mount had lost
stores. The guarantees require those errors, but the checker allowed them only in `msync`. It now allows them for that client and file, after an unsynced store,
until a sync has returned after the fault.

The author of that change, who had not written `bc918a7`, found it as strict as the promise: the documented bounds are those of single calls.

A model that reviewed the rule found it too wide in three ways. A failed store, and one that an `fsync` has saved, no longer count.
That model also found that a sync that overlaps the fault did not end it, and that `bc918a7` let one call's failover excuse another call of the same step. Both are corrected below.

`failover-restarts-wait-for-failed-proxy` allows 14 s plus the owner's measured outage. Its first version allowed 12.8 s including that outage. The bug gives 16.9 s, and the fix 12.2 s.

## From `38f91ad6` to `60c904a2`

A model that had written none of them read every change to an existing file under `tests/`. Of the new tests it read only `revival-splits-rename` and `link-of-existing-file-gives-enoent`.

### Weaker, and restored

The model that led the work read these restorations (`7742e5dd`) as second reader, and found them as strict or stricter.

| Test | What it had stopped detecting | Restoration |
|---|---|---|
| The checker's `reports_loss_in_same_file` | A second `EIO` after a sync that overlapped the fault had reported the loss | The report ends the allowance for its descriptor and those opened later. One that was already open may still report the loss, as on a local file system |
| The checker's `stalled-call` (`bc918a7d`) | The longest call of a step got the allowances of all its calls, and the others were not checked | The record has each call's start, and each call has its own limit |
| `unmapped-owning-group-is-ignored` | It accepted `Permission denied` anywhere in the output | The output must end with it again. The other changes add cases |

A run of the checker with `expire-locks` and `kill-leader` then found no violation in 233,077 calls.

### As strict, or stricter

| Test | Evidence |
|---|---|
| `mount-aborts-when-a-thread-cannot-start` | It fails on `7691dfe`. On `60c904a2`, `strace` shows 159 refused thread stacks, so it reaches its trigger |
| `failover-restarts-wait-for-failed-proxy` | **Wider than its first limit**, but within V3 and V5, which add a failover's duration and 3 s to the 12 s. It allows 2 s, a restarted wait adds 5 s, and a run took 12.2 s apart from the outage. The simulator's `failovers-of-cut-off-owner` has the case in virtual time |
| `revival-splits-rename` | A new expected failure, whose pattern accepts only a file with neither name. The script that it shares is unchanged without `--unrepaired`. The README lacked that effect, and now has it |
| The marker of `io-uring-position-never-advances` | It also accepts correct writes, and now requires the repeated read |
| `TheSpareThreadsRunAllJobsAtAThreadLimit` | The count of threads follows the new reserve. All 1,000 jobs must still finish |
| `replacement-spreads-divergence` | It now requires that the flipped bit was detected. Its new variant accepts a dispute that takes no server out of service |
| `two-truncations-deadlock`, `leader-with-wrong-mtu-stops-set`, `other-program-takes-ballast` | No longer expected to fail, with the same workloads. The first keeps its marker for a new variant |
| Both `index-*`, `drain-accepted-with-heavy-slot`, `load-is-older-than-completed-read`, `command-replaces-file-of-other-type` | They add a variant or a check, and keep their steps and limits |
| `blocked-lowerings-take-last-threads`, `slow-append-restarts-beside-writers` | A shorter timeout and the same soft limit; a function moves to the harness |

## The `sendfile` tests, and the last expected failures

The model that led the work read `299e79c5` and `688d9a4c` as second reader, and found them as strict or stricter.
Another model, which had written none of the changes below, read and ran them at a load average of 130 to 190. `2dcffd03` changes only documents.

| Test | Verdict | Evidence |
|---|---|---|
| `sendfile-returns-padding` (`26e286f9`) | **Weaker, and partly restored** | It passed even if every call gave `EBUSY`. Most calls must now succeed. Single failures stay allowed, because `prepare_short_fill` refuses a READ that two lowerings overtake. None of 1.4 million calls in 9 runs failed. No second reader has checked this restoration |
| `sendfile-returns-zero-pages` (`26e286f9`) | Stricter in its check, **narrower in its workload** | It is no longer expected to fail, and one zero byte fails it. It allows the `EBUSY` that `docs/page-cache.md` describes, in under half of the calls. It failed in 3 of 3 runs before the fix, and passed 17 of 17 after it, with no `EBUSY` in 32,000 checked calls. It no longer has a remote appender or an unaligned truncation, and checks only the appender's calls. Those cases can meet the open padding race, so they were not restored. The former script passed 6 of 6 runs after the fix |
| `slow-lowering-gives-zeros` (`fdef1a93`) | As strict | Only the signal that ends `strace` differs. The delays and the check are the same. It failed in 2 of 2 runs before its fix, and passed 6 of 6 after it |

## `4d2b843a`, `76db5d93` and `2f4c77c1`

A model that had written none of them read their changes to these existing tests.

| Test | Verdict |
|---|---|
| The simulator's test bed | **Weaker, and restored.** After a revival it runs a repair before it expects the space to be freed, as the product now requires. But it discarded the repair's messages, so a fault that the removals had left without content was corrected before the last `fsck`. That repair must now change nothing. No second reader has checked this |
| `revival-leaves-file-without-name` | Stricter. The early removal must succeed, and the other name must be readable at once through the library and a mount. The other checks are unchanged. It does not wait out the grace period, which `restore-reuses-revival-number` does |
| `index-larger-than-free-space` | As strict, with the same workload and limits. The copy to the small disks moved to the harness, and first waits until the data takes under 3/4 of them. That is a precondition of the copy, and `removals-stop-revived-set`, with the same set-up, had about 50 MiB free beside 62 MiB of attributes |
| `acls-stop-full-set` | As strict. The fill moved to the harness and still must end with `ENOSPC`. It lost its bound of 256 files, so a set that never refuses fails by the timeout |

`2f4c77c1` changes neither of the last two.

## `3611193d`, `fd043e20`, `6f8c3f8a` and one marker

| Test | Change |
|---|---|
| `old-name-lookup-disturbs-mount.hidden-mount` | Its marker gained `may_pass`, because the bug did not show in 2 of 16 runs. The script is unchanged. No second model read this |
| `dead-host-kills-users-of-mapping` | Stricter: it also bounds the mount's log. A model that had not written the change read it, and the next two |
| `late-fence-kills-users-of-mapping` | As strict, with a new variant |
| `full-set-loses-mapped-store` | As strict, with a new variant. Its set-up gained a truncation to the same size |

## `revival-beside-possible-leader`

The test had to stop the servers during the 10 ms in which the set has four voters. It missed them in 10 of 24 attempts, and once in all 8 of one run.
It now first cuts the links between all servers but the leader, so that no successor can be elected to remove that leader. The period then lasted in 12 of 12 attempts
with a delay of 1 s. 30 of 30 runs reached the refusal for 2 of 4 voters in their first attempt. Its checks are unchanged.

## From `9c76d03b` to `2b0c0443`

A model that had written none of them read the changes to every test file that has lost lines, and the later edits of the testers' scripts below.
[bug-weakened-fault-tests.md](bug-weakened-fault-tests.md) has its own changes, which no second model has read.

| Test | Verdict |
|---|---|
| `deep-tree-exhausts-memory-of-tree-commands` | **Weaker, and restored** as the variant `whole`: only 200 of 2,000 levels were removed |
| `time-of-downtime-reads-earlier-state` | **Weaker, and restored** as the variant `right-clocks`: it accepts a refusal, so refusing every time of a downtime would have passed |
| `find-across-growth-and-failover` | **Narrower, and restored**: the killed leaders returned before a query had to run without them |
| `tests/promises/features/plans.py` | **Narrower, and restored**: no mount had the default options |
| `s3-loses-upload` | As strict for rclone. Its upload during the failover bypasses nginx, whose buffering would delay it until after the kill. **No test has a failover behind nginx** |
| `s3-listing-omits-keys-during-outage`, `s3-gateway-hides-change-of-mount`, `refused-s3-upload-deletes-protected-file`, the other gateway tests | The finders' steps and checks, with the documented configuration. The first ends its client after 120 s, and the bug showed after the mount's timeout of 2 s. `s3-gateway-reports-time-of-upload` covers the times that `checksum` hides from the second |
| `waiting-source-expires-locks` | As strict. Its added lock request avoids the known wait for an unrecorded move, and must be refused |
| `fsck-omits-earlier-revival` | Its last check is inverted with the fix that keeps accepted files unmarked. The upgrade's recovery still has to find the zeros, and `upgrade-keeps-old-marks` shows that `--force` checks all files |
| `snapshots-under-faults` | Stricter in its faults. It accepts a failed creation during the first confirmation, which is a clear error |
| `power-loss-on-real-file-system`, `PowerLossTest`, the simulator's test bed, `rename-publishes-lost-buffered-write`, `SyncfsTest`, the promise checker, `full-proxy-cache`, `renames-onto-one-name`, the capped sets, `repeated-import-of-wide-entries` | Stricter: no automatic consent, or further checks |
| The tests that gained `write_behind` or a variant, those that decode inode numbers, `nightly-backup`, the torn frames, and the other unit tests and helpers | As strict |
| The checker's `application-error` (`f788422b`, W16) | As strict as the promise. The error needs an unsynced store of that client to that file from before the end of its fault, and a descriptor that was open at the first report and has not reported it itself. A local file system reports to the same descriptors |
| `removal-after-recovery`, `revival-with-high-id-counter`, `isolated-set-misses-revival`, `restore-reuses-revival-number` (`e4ea4f56`, W23) | Stricter. The old name of an intact set's inode must be gone, and the new one must outlast the grace period. All but the third still remove one of two names of a revived set's inode |

| Narrowed promise | Now |
|---|---|
| A failover restarts the 12 s of a write lease | Restored. The case of a partition from one set is an open bug |
| `getcwd` after a slow scan of `/proc` | An open bug |
| An early `ETIMEDOUT` | The promise is unchanged, and the known issues list the remaining cases. The longer timeout in `failed_appends.py` only outlasts the promised wait for a fence |
| P1 only after `fsync` | Restored for every unbuffered write |
| P6 exempts a degraded set | Restored, with an open bug |
| `confirm-disks` after a power loss | Restored, unless two last frames are damaged |
| A multiple of `request_timeout` | Restored, with an open bug |
| Since `9c76d03b`: a dead client's pages of a large file, and an overload, in `limits.md` | Restored. Both are known issues |
| Since `9c76d03b`: supplementary groups under root squash, in `posix.md` | Added to the known issues. It has no expected failure |
