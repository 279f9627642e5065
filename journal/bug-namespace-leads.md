# Smaller faults of the namespace, and the verdicts of its leads

Models that read and tested the system independently listed these.

## Fixed

| Fault and cause | Fix | Test |
|---|---|---|
| A transport error other than a timeout counted as a refusal, so a client could abort the participants of a committed transaction | A mutation is repeated until a reply or its deadline. With a server of another wire version it therefore times out | `TransportErrorIsNoRefusalOfAMutation` |
| Every transaction was aborted after 3 to 6 s, so a slow directory move never finished | That age doubles with each attempt, up to 48 s. A request that it blocks still aborts it after 2 s | `slow-directory-move`, `namespace/slow-directory-rename-never-commits` |
| A predecessor's file uses counted as complete for slots whose acquisition it had not applied | It reports a gap for all slots that it does not own | `removal-after-handover` checks that message. No loss was reproduced |
| `chown(path, -1, -1)` kept setuid and setgid, because it counted as no change | It clears them. A mount recognizes it by the system call, so a caller that it may not trace still keeps them | `ChownWithoutIdsClearsSetuidAndSetgid` |
| A full set gave `ENOSPC` for an existing name, which it never examined | The client then looks the name up | `entries-on-full-set`, `storage/full-volume-hides-eexist` |
| `shoal_link` gave `EPERM` before `EEXIST` | The order of Linux | The library's test of links |

## Other verdicts

| Item | Verdict |
|---|---|
| K19: `fsck` calls a continuously renamed file lost | Refuted. A finding includes the inode's change time, which each rename raises, so it never repeats. `ARenamedFileThatEveryScanMissesIsUnverifiedAndNotLost` |
| K17: a listing orders two changes during it against real time | A limit. It has every change that returned before it began, and POSIX leaves the later ones unspecified. A real-time order needs a moment at which a reader stops the writers of all sets |
| K14, K15 and the first half of K118: a write across a chunk's or the file's end appears in parts | A documented limit, for calls that overlap in time or fail. The lost earlier part of K15 now needs a `write` that fails, since writes are not buffered |
| K118: a mount's `O_APPEND` write of over 1,020 KiB is not atomic | See [bug-split-append.md](bug-split-append.md) |
| A write across chunks gives `ENOSPC` and has changed a later chunk | See [bug-refused-write-changes-content.md](bug-refused-write-changes-content.md) |
| K87: some holes count as data | A limit. POSIX allows it, the content is right, and data is never reported as a hole |
| A commit stall ages open handles | Fixed earlier: bug-refused-renewal-frees-open-file.md |
| A `link` towards a set that fails blocks the file's other names | A limit: the link count is undecided until that set answers, and the calls wait |
| A stalled handoff delays the watch renewals of other files of its set | From reading, a delay: a use of an expired watch requests it again by itself. Not reproduced |
| On a root-squash mount, a user with gid 0 gets `EACCES` for a file of group 65534 | A limit. The kernel checks the unsquashed group, and the result is a refusal |
| `rename` between two links of one file gives `EACCES` without write permission | A limit. POSIX allows that error, and nothing changes |
| A listing repeats a prefetched `EACCES` | Fixed earlier: `DirectoryScan` repeats a read that failed before the call |
