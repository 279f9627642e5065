# A set that seemed unreachable caused `ENOSPC`

**Found by** a model that recorded the release candidate independently: `storage/ended-outage-gives-enospc`, its variant `partition`, and `storage/idle-client-on-slow-link-gets-enospc`. Each failed without the fix.

**How it showed.** A create in a directory of a full set gave `ENOSPC` at once, although another set had space. That set had been down 12 s earlier, was cut off for 2 s, or answered after 0.8 s.
Release 0.4.0 has the first two. [The reset of the round trip](bug-earlier-outage-delays-mkdir.md) made the third recur after each idle period.

**Cause.** `InodePlacer::draw_slot` excluded the sets that the client took for unreachable, also for its last choice. That state is a guess, and lasts until the next answer.

**Fix.** Reachability only orders the choices. If every set that has not refused seems unreachable, the create waits for one of them.

**The first fix was incomplete,** as a model that tested it independently showed. The wait is a series of new plans, and the session forgets a refusal after 1 s. So the full sets refused again, and the sixteenth refusal gave `ENOSPC`
(`storage/long-outage-gives-enospc` and its variant `many`). A creation now remembers the sets that were full. The wait also hid `EEXIST` (`storage/outage-beside-full-set-hides-eexist`), so it now follows a lookup of the name.

**Limit.** Sixteen refusals still end a creation, so it can give `ENOSPC` if nearly all of a volume's many sets are full.

**Cost.** While every set but one that is down is full, a create gives `ETIMEDOUT` after `request_timeout`, not `ENOSPC` at once.

**Open regression.** A third tester showed that a waiting create never asks the full sets again, so it times out although space was freed: `storage/waiting-create-ignores-freed-space`, an expected failure.
Asking again without counting the refusals was not tried. The fix stays, since a false `ENOSPC` on a healthy volume was worse.
