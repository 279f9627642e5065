# After a partition, slow probes let an open file be freed

A regression of the [remedies for overload](bug-overload-sustains-itself.md), found by the scenario `open-after-unlink` at seed 4, the only one of 1,200. A holder was cut off for 20 s, and its unlinked file was freed.

**Cause.** A search's rounds and each probe both backed off to 8 s, independently. A round that came just before a probe was due skipped it, so the client found the leader 14.5 s after the partition had ended.
`kOrphanGracePeriod` allows 4 s for that.

**Fix.** Once a set has answered nothing for 10 s, each round probes every member, and the next follows within `kMaxRenewalRetryDelay`. An overloaded set still answers, so it keeps the longer delays.

**Failed attempts.** A shorter limit for every set brought the collapse back: `reactions-to-capped-set` failed at 1 of 5 seeds with 6 s, and at 3 of 5 with 3 s.

**Not verified.** The simulator does not model the real transport's silence timeout, which now grows to 32 s.
