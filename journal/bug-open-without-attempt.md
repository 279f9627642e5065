# Open bugs for which no fix was tried

Models that tested the system independently found these. Each has a fault test of that name.

| Script | What happens | Verdict |
|---|---|---|
| `running-program-can-be-overwritten` | There is no `ETXTBSY` across mounts | [Open](bug-running-program-can-be-overwritten.md) |
| `long-append-times-out-on-slow-link` | A regression of atomic long appends: the whole call had one deadline, and each fence restarted it | [Fixed later](bug-long-append-times-out.md) |
| `append-after-async-append-is-split` | After a WRITE whose call was unidentified, the thread's next append counted as a later part, and was not gathered | [Fixed later](bug-split-append.md) |
| `drain-accepted-with-heavy-slot` | The check of a drain assumed that all slots of a set have equal bytes | [Fixed later](bug-drain-accepted-with-heavy-slot.md), for slots that it measures in time |

## Other rows

| Row | Verdict |
|---|---|
| K50 | A limit that D8 states: a rebooted member cannot prove that its disk is current |
| K116 | A limit that F8 and M11 state. The later write fails with `ENOSPC`, so nothing is silently wrong |
| K64 | Open, as a gap in the tests. No divergence is known, so there is no expected failure. The commands of 7691dfe have not been replayed with digests. A model that tested upgrades independently found no divergence in 38 upgrades of loaded, killed clusters to 81814e0 |
| K120 | Open. On 81814e0, pjdfstest passed, and 167 tests of xfstests' quick group, among them 129. 128 passed on a later commit, once the mount helper of that run respected `nosuid`. The five documented ones failed, and 479 were skipped. 460, 597 and 598 were omitted because they change settings of the host. 069 makes millions of 4-byte appends, each now a commit, and did not finish in 50 minutes on a loaded machine |
