# A drain that could not finish was accepted

Found by models that tested the namespace and the administration commands independently: `namespace/drain-accepted-without-room`,
`operator/drain-accepted-without-space` and its variant for the index. The drain filled another set and stopped.

**Cause.** The check compared blob bytes with the sum of the other sets' space, reserves included. Slots go by weight, and the index moves too.
A batch without blobs needed no space.

**Fix.** Each destination needs usable space for its own part of the blobs and the index, as any live member reports them. A batch's records count as space.

**Cost.** A drain is refused if one set is too full for its share, even if another has space for everything.

**Tests.** The three scripts, `DrainNeedsRoomOnEachDestinationAndCountsIndexAndReserve`.
