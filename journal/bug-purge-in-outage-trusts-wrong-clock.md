# A purge during an outage trusted one set's clocks

Found by a model that tested the operator's tools independently. With one set 40 days ahead and the other down, `shoal find --older-than 30d --delete` removed files of the last minute.

**Cause.** The [fix for searches during an outage](bug-unrelated-outage-blocks-find-by-age.md) accepted the time of the reachable sets, although only a set that was down could contradict it.

**Fix.** `--delete` with a criterion of age needs the time of every set. A search without it accepts fewer sets only if they are at most a minute ahead of the host, since its output may feed a removal.

**Rejected.** Accepting the host's confirmation for a purge too. The host can be a member of the wrong set, or share its time service.

**Cost.** A purge by age waits for a set that is down, and fails after `request_timeout`.

**Test.** `purge-in-outage-trusts-wrong-clock`, and its variant `listing`.
