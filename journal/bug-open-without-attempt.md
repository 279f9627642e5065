# Open bugs for which no fix was tried

Models that tested the system independently found these. Each has a fault test of that name, which is expected to fail, and an entry in the README.

| Script | What happens |
|---|---|
| `long-append-times-out-on-slow-link` | A regression of atomic long appends: the whole call has one deadline, and each fence restarts it |
| `append-after-async-append-is-split` | After a WRITE whose call is unidentified, the thread's next append counts as a later part, and is not gathered |
| `drain-accepted-with-heavy-slot` | The check of a drain assumes that all slots of a set have equal bytes |

## Other rows

| Row | Verdict |
|---|---|
| K50 | A limit that D8 states: a rebooted member cannot prove that its disk is current |
| K116 | A limit that F8 and M11 state. The later write fails with `ENOSPC`, so nothing is silently wrong |
| K64 | Open. The commands of 7691dfe have not been replayed with digests. A model that tested upgrades independently found no divergence in 38 upgrades of loaded, killed clusters to 81814e0 |
| K120 | Open. On 81814e0, pjdfstest passed, and 167 tests of xfstests' quick group, among them 129. 128 passed on a later commit, once the mount helper of that run respected `nosuid`. The five documented ones failed, and 479 were skipped. 460, 597 and 598 were omitted because they change settings of the host. 069 makes millions of 4-byte appends, each now a commit, and did not finish in 50 minutes on a loaded machine |
