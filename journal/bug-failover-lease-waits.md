# A change waited longer after a failover than promised

A model that tested failovers independently found it. The guarantees allow 0.7 s beyond the election. This file also covers K44 and K47.

## Fixed: names, and a directory's times and listing

**Cause.** A directory that a mount reads again after 2 s is leased through a proxy for 1.25 s. The proxy's new leader waited 1.5 s.

**Fix.** Proxies lease entries and directory attributes for 0.58 s. Holder, grantor and successor derive that term from the key with one function.

| `symlink` in a quiet directory, three trials on a loaded machine | Before | After | Promised |
|---|---|---|---|
| Killed leader | 1.65 to 1.71 s | 0.83 to 0.90 s | 1.1 s |
| Paused leader | 1.90 to 2.01 s | 1.08 to 1.17 s | 1.4 s |

**Cost.** A client that uses a shared path constantly renews every 0.39 s instead of every 0.83 s.

**Test.** The scenario `create-after-proxy-failover`.

## Open: files

A change of a shared file still waits 1.5 s after the election. A change of any older file's content waits 0.96 s, or up to 2.9 s if another mount has it open.
All three terms include the 0.7 s for which a stopped mount's kernel keeps a size, and a successor must wait 1.2 times that. A shorter lifetime
lets a throttled `stat` [report the watchdog's size](kernel-limits.md#the-old-size-during-a-change-of-leader). That would trade a delay for a wrong answer, so it was not tried.
Test: `failover-delays-change-of-shared-file`.

No other rule for the successor is sound with these terms. Take a holder that the old leader served just before it failed, and that the
successor cannot reach. The successor has the same log and receives the same messages as without that holder, which answers from its cache for a whole term.
Counting from the old leader's last possible grant gains nothing after a kill, because the election follows the end of its lease at once.
So the bound needs terms of 0.58 s, or a log entry that names every holder before its first grant. The latter makes a read wait for a commit, and was not built.

K44, the stall of 1.1 to 1.9 s during growth with a failed leader, is open with it. Its length fits these waits, but it was neither traced nor measured again.

## Fixed: a failover restarted the wait for a failed proxy (K47)

With one of two sets down, a create waited 12.5 s, and 17.7 s if the other set was restarted meanwhile. The promise is 12 s.

**Cause.** A new leader or owner does not know when the proxy last renewed.

**Fix.** Every 250 ms, a waiting revocation logs the elapsed part of the term in the record's mark, as is done for [locks](silent-holders.md).
No leader grants a lease under such a mark, and every renewal since the revocation has carried the recall. So all leases end within the rest of the term.
A mark whose change was abandoned is removed. The create took 12.0 s, and 13.1 s with a restart of all three servers.

**Cost.** Four log entries a second for every 128 waiting records. A failover still adds its own duration and up to 250 ms, since no clock spans it.

**Tests.** The scenario `failovers-of-cut-off-owner` checks the total wait in virtual time, and that the proxy's reader sees the change.
`failover-restarts-wait-for-failed-proxy` allowed 0.8 s for the restart of a whole set, which has no promised duration. It now requires that the call
returns within 12 s of that restart, which a restarted wait cannot.

## Limit: a dead client's locks

The guarantees of `7691dfe` gave 12 s for a call that conflicts with a dead client, while the page on POSIX behaviour gave 15 to 19 s for its locks.
Both hold: the 12 s are 1.2 terms of a lease, and a lock is promised to last at least 15 s. A shorter lock would break that promise to a holder that only pauses.
