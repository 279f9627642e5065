# A set without a witness expires the locks of live clients

**Open.** Covers `missing-witness-expires-locks`, which is expected to fail. The model that fixed [the same mistake in a confirmed set](bug-wait-for-loss-check-expires-holders.md) found it.
After an outage of one member and the store for 70 s, another client gets a lock that a live client holds. By reading, open unlinked files and the watches of running programs end too.

**Cause.** A leader without a witness lease refuses its clients before it sees their renewals, and its timers keep running.

**Fix, by reasoning.** Suspend that leader too. It has served clients, so it can have proposals in flight, and a new `SetLeader` in the same term would not know them. It must resign instead.
