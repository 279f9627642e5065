# The outage of any set blocked a search by age

Found by a model that tested [the comparison of the sets' clocks](bug-commands-trust-one-clock.md) independently. No release had it.
`shoal find --older-than` waited for `request_timeout` and listed nothing, in a tree without a record on the set that was down.

**Cause.** The command asked every set for its time before it began.

**Fix.** `AgeReference` compares the sets that are reachable at the start. Any other set is compared with them before the first of its inodes is judged, which needs that set anyway.
If its time is still before the reference time, the command waits for the difference, so no file counts as older than the clock of its set makes it.

**Limit.** If all sets that the command asks are wrong alike, none contradicts them. Their earlier files then count as old. A purge therefore [needs every set](bug-purge-in-outage-trusts-wrong-clock.md).

**Tests.** `unrelated-outage-blocks-find-by-age`, and `purge-uses-clock-of-one-set.outage` for sets that return during the search.
