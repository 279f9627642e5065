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

K44, the stall of 1.1 to 1.9 s during growth with a failed leader, is open with it. Its length fits these waits, but it was neither traced nor measured again.

## Open: a failover restarts the wait for a failed proxy (K47)

With one of two sets down, a create waited 12.5 s, and 17.7 s if the other set was restarted meanwhile. The promise is 12 s.
A new leader does not know when the proxy last renewed. The elapsed wait would have to be logged, as it is for [locks](silent-holders.md). That was not tried.
Test: `failover-restarts-wait-for-failed-proxy`.

## Limit: a dead client's locks

The guarantees of `7691dfe` gave 12 s for a call that conflicts with a dead client, while the page on POSIX behaviour gave 15 to 19 s for its locks.
Both hold: the 12 s are 1.2 terms of a lease, and a lock is promised to last at least 15 s. A shorter lock would break that promise to a holder that only pauses.
