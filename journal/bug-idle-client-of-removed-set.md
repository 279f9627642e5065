# An idle client stalled for seconds after the removal of a set

**Found** by the random simulation, seed 21001887. 21 s after the last fault, two drained sets were removed. Two idle clients then needed 4 and over 5 s for one call.

**Cause.** Two things met.

- The former members had become spares. A spare had no handler for set requests, so it failed them without the layout that a member of any other set sends along.
  The client could learn of the removal only from the layout fetches of its search.
- One member had died earlier. A probe accepts a late reply for a minute, and a probe that is pending for 2 s slows a search to one round in up to 8 s, as for an overloaded set.
  Fetches belong to rounds, and the first round has none. A fetch from the dead server costs another round.

**Fix.** `SpareService` answers a request with an older layout like a member of another set: `kNotLeader` and the newer layout. It does so during the erasure too.

**Not changed.** If all former members are also stopped within that minute, the client still waits for those rounds. Fetching in skipped rounds would add load to an overloaded set.

**Test.** The scenario `idle-client-of-removed-set`. Without the fix, the call took 6 to 15 s in 8 of 8 seeds.
