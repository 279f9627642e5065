# A purge and a restore trusted one wrong clock

Found by a model that tested the operator's tools independently.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `purge-uses-clock-of-one-set` | With two clocks of one set 40 days ahead, `shoal find --older-than 30d --delete` removed new files of the other sets | All ages counted from the time in the latest reply of any set | The command asks every reachable set, and counts from the earliest time. It refuses ages while two sets differ by over a minute |
| `relative-time-uses-host-clock` | On a host whose clock was behind, `--at "1s ago"` restored or mounted an older state | The text was parsed with the host's clock, which also chose the day of `10:41` | It is parsed with the time of the project's home, less the time that the command has waited |

**Rejected.** Letting each set apply the ages to its own time spares the other sets' files, but removes all earlier files of the wrong set.
Taking the earliest time without a refusal is safe for a purge, but a set that is behind would silently shorten a listing.

**Failed attempt.** Requiring every set at the start [blocked searches in an unrelated outage](bug-unrelated-outage-blocks-find-by-age.md).

**Limit.** If all sets are wrong alike, as with two wrong clocks in a volume of one set, no set contradicts them.
