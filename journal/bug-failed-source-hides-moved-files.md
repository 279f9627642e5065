# `failed-source-hides-moved-files` (open)

Found by a model that tested release 0.4.0 independently. Files that a serving set owns cannot be read by new clients while their former set is down (K124).

**Promise:** while one set is down, "calls on all other files" continue (docs/guarantees.md), and any client's later lookup sees an acknowledged create.

**Trigger:** one member of a move's destination fails. The destination takes over and acknowledges a new file, but the move stays unrecorded for as long as that member is
down. The source then fails. The writer still reads its file, and a new client gets ETIMEDOUT. With --store, an outage of the store leaves the move unrecorded instead.
With --control, the move is recorded first.

**Cause, from reading:** Rebalancer::poll_move (src/control/config/rebalancer.cc) learns the owner only from the source, and only after
ReplicationChecker::wait_for_all_voters. Until then only the source redirects clients.

**Proposed fix:** ask the destination if the source is silent, and publish its ownership as a redirect. Keep the condition on all voters only for the source's purge.

**Same mistake:** the status counts those slots as unavailable, and their locks and unlinked files never expire meanwhile.

**Repeated:** 2 of 2, with --store 3 of 3, control 0 of 2.

**State.** No fix has been tried. The script is the test, and is expected to fail.
