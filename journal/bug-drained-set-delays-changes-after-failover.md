# `drained-set-delays-changes-after-failover` (open)

Found by a model that tested release 0.4.0 independently. Once a volume has drained a set, each failover or planned stop delays changes of shared names by 1.5 s, although
all holders answer.

**Promise:** "A leader fails: Its set serves again within 0.2 s [...]. A change to a leased record waits longer only if a holder does not answer: up to 0.7 s for a name"
(docs/guarantees.md, V4), and "An owner's leader fails, or its slot moves: No wait for a term" (journal/specifications/caching.md).

**Trigger:** `shoal drain-set` at any earlier time. Four clients then list a directory, its leader gets SIGTERM, and a file is created in it. With --control the volume
has never had the third set.

**Cause, from reading:** LeaseManager::recall_inherited_leases recalls from every set id up to the mark's max_proxy_set_id, which includes removed sets for good.
LeaseGrantor::recall_from_proxy (src/server/leases/lease_grantor.cc) waits 1.2 kProxyClientTerm for such a set from `removal_times_`, which is when this leader first saw
the removal: its own takeover.

**Proposed fix:** keep the removal times in the server process, not in the leader object, or log the layout version in the mark and skip the sets that it already had as
removed. The same mistake: the wait uses kProxyClientTerm also for names, whose term is kReadLeaseTerm.

**Repeated:** 3 of 3, control 0 of 3.

**State.** No fix has been tried. The script is the test, and is expected to fail.
