# Exact times of a wide directory without a request to every set for each call

[busy-directory-times.md](busy-directory-times.md) has since changed when and from which sets the lease is acquired.

**Problem.** Each `stat` of a wide directory sent one or two requests to every set, so each set's load grew with all callers of the volume.
A caller that the mount cannot trace paid that for every path through the directory: its publish took 9 ms instead of 2.4.

## Options

Only the last two were built. The others were rejected on paper.

| Option | Result |
|---|---|
| The home takes a lease with a term on each share for every `stat`, each change recalls it, and the home logs each reported time with a digest of the shares | A `stat` after a change costs two commits, and the next change a recall, so the publish would not get faster. Callers of `stat` would delay writers. A failed `rmdir` or a drain removes share records, which changes the digest and so the time of an unchanged directory |
| The mount holds short leases on all shares | The load grows with the mounts again |
| A leader promises timestamps up to 20 ms beyond its logged clock, and its successor starts there | It saves the commit that raises a clock, but none of the round trips, and puts file times into the future after each handover |
| The home polls for all waiting calls, at a bounded rate | Bounds the load, and delays no writer. The time stays the maximum of the shares, so no digest is needed |
| The home leases all shares of a directory with at most one writer, by ending their attachments | No request for an unchanged directory or its only writer. The attachment already is a logged permission to change, so the lease needs no term |

## Measurements

One machine at a load average of 60 to 90, 12 servers, a directory of 2,100 files, and a caller outside the mount's PID namespace.
Medians of 200 calls in ms, from three alternating runs. The first two rows show the lease alone, and the third the poll alone.

| Call | Every caller asks every set | Now |
|---|---|---|
| `stat` of a file in the directory | 0.74, 0.36, 0.65 | 0.05, 0.32, 0.07 |
| Create, write and rename | 8.2, 9.4, 10.5 | 2.3, 3.9, 3.5 |
| The same, alternating with another client's publish | 7.2, 11.0, 13.0 | 9.5, 9.2, 11.0 |
| Create, write and rename by a traced caller | 3.5, 3.0, 2.8 | 2.8, 2.1, 2.8 |

Mounts call `stat` in a closed loop while two clients publish. One run of 3 s each, in requests a second:

| Mounts | Calls before | Polls of each set before | Calls now | Polls of each set now | Calls that reach the home now |
|--:|--:|--:|--:|--:|--:|
| 1 | 467 | 690 | 381 | 586 | 381 |
| 4 | 1,006 | 1,563 | 1,061 | 894 | 1,061 |
| 16 | 1,493 | 2,409 | 2,354 | 890 | 1,929 |
| 64 | 2,541 | 4,126 | 4,827 | 866 | 2,293 |

In another run the polls rose to 1,892, just below their limit of 8,000 divided by 4 sets. By arithmetic, a home polls 133 sets every 17 ms,
and a call waits for two polls. Several busy directories of one home share that rate.

## Costs

- The first change after a lease waits for two commits at the home and a recall, and cannot run while the home's set is down.
- Read leases on such a directory's attributes last 450 ms. Without that limit, a proxy set that is down would delay the first create by a proxy term.
- An untraceable caller beside other writers, including other threads of its mount, still waits for a poll on each path.
- If a set is down when a sole writer's lease is recalled, the home cannot read that set's clock. It waits 5 s, which bounds the timestamps that the writer reports. A sole writer thus needs a new lease every 5 s.

## Wrong guesses

- The first version leased to a writer only if it was also the caller. Every scenario passed, but a real mount never got the lease: its calls came through a proxy, which names no caller.
- The first version added 1 µs after every recall that missed a set. A failed `unlink` could then have replaced a time that `utimensat` had set days before.
- A reader kept its read lease on the attributes from before the share lease, and so kept asking the home. The acquisition now recalls those.
- With every call through the proxy, the publish beside another writer took 11.9 ms against 8.2, in one run. The home now says when callers may come directly.
- The second version added 1 µs only to a time beyond the recall. A failed change or a `chmod` still advanced a time that was ahead of the home's clock. Waiting for the missing set would have blocked the names on every other set.
- An acquisition for another writer replaced a held lease without a recall, so the first writer missed that writer's change (`acquisition-for-second-writer`).
