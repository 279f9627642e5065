# A write across the first MiB exceeded the quota

**Found by** a model that tested release 0.4.0 independently. Serial library writes that began below 1 MiB and ended beyond it put 24 MiB into a project of 4 MiB.

**Cause.** Such a write is admitted when it reserves its later chunks, and its other steps must finish. The reservation named only the bytes from 1 MiB on.

**Fix.** `ReserveChunks.first_chunk_length` names the rest, and the gate counts the unmapped blocks of the whole write. Appends already stated their whole length.

**Rejected, by reasoning.** Starting `written_range` below 1 MiB needs no field. But a failed write would leave mapped blocks without data in the first chunk,
which a recovery takes for a loss.

**Limit.** The first chunk is charged only by the write's last step, so each of several concurrent writes can still exceed the limit by up to 1 MiB.

**Test.** `write-across-first-chunk-exceeds-quota`.

## An old slot mismatch

Found by reading. A status whose slots do not add up, as during a move, delays a decision for at most 5 s. The gate forgot the start of that time only when a call
saw a correct status. If none did before the next move, that move's wrong status was used at once. The time now starts again if no check saw the mismatch for 2 s
and the layout has changed since. Age alone would make each sporadic call wait 5 s throughout an outage. No test shows this case.
