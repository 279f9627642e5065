# Write leases ended too early or too late

Covers K70, K71, `short-outage-loses-buffered-writes`, `read-after-pause-loses-buffered-write`, `failovers-extend-silent-write-lease` and `evicted-client-keeps-write-lease`.
Models that tested the clients independently found them.

| How it showed | Cause | Fix |
|---|---|---|
| A running writer lost its writes when another host ran `ls -l` during an outage of 16 s, or on a link of 2 Mbit/s | The holder gave up its lease 12 s after the first recall, whatever delayed its drain | The holder never gives it up. It answers a recall with the owners of its buffered chunks that it cannot reach. The leader revokes the lease once such a set has answered the leader itself for 12 s, as for page leases |
| A read just after a writer's pause discarded its write at once | The 12 s counted from the last renewal, so the revocation was logged together with the first recall | A holder must also have left the recalls unanswered for 4.8 s |
| A rolling restart blocked a `stat` for 58 s | Each leader counted anew | The silence is logged in the lease's record. A successor that has not heard from the holder continues it, and waits at least 1.2 watch terms |
| `shoal clients` listed an evicted mount for 5 minutes | An eviction freed no write lease. A recovery freed none either, and the leaders kept its evicted clients in their lists | The release of an evicted client waits for the revocation of its write leases. A recovery's fence revokes all, and clears the list |

The first fix did not log the duration of a partition, so six restarts of the leader blocked a `stat` for 65 s (the rest of K70). `silence_ms` now holds the longer of both durations.
A successor continues it once it has itself seen the partition for 2 s, if that began in the first 4.8 s of its recall.

## Failed attempts and wrong guesses

- Deleting only the holder's early release saved the writes, but a writer that was cut off from one set then blocked `ls -l` for over 75 s (`partitioned-writer-blocks-readers`).
  Only the leader can tell that partition from an outage.
- Counting all 12 s from the recall was built first. `stat` of the files of four killed mounts then took 48 s instead of 12 s.
- Counting for each file would make a listing of a dead client's 100 files take 8 minutes. So the period belongs to the holder, and continues while recalls follow each other within 2 s.
  A holder that resumes just after one of its leases was revoked can therefore still lose the next.

## Cost

The first call that meets a long-dead writer now waits 4.8 s instead of none. A reader waits for as long as a set of the buffered chunks is down.
`LeaseRecord` has the new field `silence_ms`, and `Recall.is_uncontended` is gone.

## Tests

The four scripts with their variants, and `partitioned-writer-blocks-readers` on a mount with `write_behind`. Its variant `.failovers` covers the logged partition.
