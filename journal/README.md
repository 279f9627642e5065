# Journal

One file for each design decision: the problem, the options with their numbers, what failed, and the wrong guesses. An entry describes the code of its time.
Each `bug-*.md` is the cause and the fix of one bug. [`specifications/`](specifications) has the rules of release 0.4.0, case by case.

| Topic | Start with |
|---|---|
| Placement and names | [placement](placement.md), [wide-directories](wide-directories.md), [busy-directory-times](busy-directory-times.md), [rename](rename.md), [listings](listings.md), [rebalance](rebalance.md) |
| Replication and storage | [raft](raft.md), [commit](commit.md), [group-commit](group-commit.md), [profile-guided-optimization](profile-guided-optimization.md), [storage](storage.md), [index-compaction](index-compaction.md), [key-filter](key-filter.md), [rejoin](rejoin.md), [record-checksums](record-checksums.md), [incomplete-scans](incomplete-scans.md) |
| Recovery | [recovery-job](recovery-job.md), [uncertain-elections](uncertain-elections.md), [space-admission](space-admission.md) |
| Leases | [sessions](sessions.md), [logged-lease-holders](logged-lease-holders.md), [short-leases](short-leases.md), [small-file-reads](small-file-reads.md), [lease-proxies](lease-proxies.md), [overload-feedback](overload-feedback.md), [late-servers](late-servers.md) |
| The mount | [kernel-path-walks](kernel-path-walks.md), [kernel-size](kernel-size.md), [page-permits](page-permits.md), [fuseblk](fuseblk.md), [caller-inspection](caller-inspection.md), [directory-moves](directory-moves.md), [directory-pruning](directory-pruning.md) |
| Speed | [time-profile](time-profile.md), [main-job-profile](main-job-profile.md), [loop-cpu](loop-cpu.md), [write-behind](write-behind.md), [open-tail](open-tail.md), [read-cache](read-cache.md), [full-size-run](full-size-run.md), [full-size-0.5.0](full-size-0.5.0.md) |
| Features | [projects](projects.md), [snapshots](snapshots.md), [find](find.md), [client-archive](client-archive.md), [integrations](integrations.md) |
| Evidence | [verdicts](verdicts.md), [open-bug-tests](open-bug-tests.md), [promise-check-0.4.0](promise-check-0.4.0.md), [release-0.4.0](release-0.4.0.md), [release-0.5.0](release-0.5.0.md), [simulator](simulator.md), [manual](manual.md) |
