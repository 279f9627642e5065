# Record checksums and their migration

**Problem.** RocksDB verifies a block only when it reads the disk. A bit that flipped in a leader's write buffer was served
(`diverged-leader-serves-reads`). Two new tests showed the same for the blob cache, and `ENOENT` for a flipped key in the write buffer.

**Design.** Each replicated value ends with 32 bits of `XXH3(key) + XXH3(value)`. The prototype seeded one hash with the other. The sum
reuses the key's hash that every lookup already has, so `find` and `put` hash only the value. A flipped buffered key is found at no cost,
because its table slot keeps the original hash. That check ran only in a lookup at first, so a flush stored the wrong key for good (`flipped-key-is-flushed`).
The flush now hashes each key too, off the event loop. A read from the blob cache verifies the 32 KiB blocks of its range.

`record_checksum_benchmark`, three runs, CPU time on a 32-core machine with a load average above 100:

| Value | `put`, with its copy | `find` |
|---|---|---|
| 32 bytes | 8 to 13 ns | 5 to 8 ns |
| 100 bytes | 16 ns | 9 to 12 ns |
| 300 bytes | 32 to 36 ns | 18 to 27 ns |
| 4 KiB, which is also the cost for a cached blob of that size | 200 to 246 ns | 144 to 174 ns |

No end-to-end rate was measured.

| Migration | Result |
|---|---|
| A flag for each generation | Existing servers would stay unprotected until a rebuild |
| Rewrite the index at startup | 13 to 16 s for 5 million records of 96 bytes. For 22 million files with three records each, that extrapolates to 3 or 4 minutes of downtime. The index peaked at 2.4 times its size, so a full server could not start |
| Take a record for an old one if its checksum fails | Damage would pass for an old record |
| A stored cursor, advanced in the background | Chosen. Opening takes 37 to 69 µs. The same work runs at up to 25 MiB/s, and pauses while space is short |

A lock around each step would have made the event loop wait for RocksDB's write stalls. A reader instead compares its key with the cursor before and
after the read, and repeats the rare racing read on a snapshot. Digests and checkpoints have only values, so members at different stages agree.

**Log entries.** With record checksums alone, `diverged-leader-serves-reads` still failed once in a few runs under load. The leader had sent its
flipped copy of the entry to the third member before it stopped, which left the other two disputed. `flipped-log-entry-is-replicated` forces that.
An entry now gets a checksum when it is proposed. It is verified when the entry is sent, received, written and applied: five hashes on a leader and three
on a follower, or about 1 µs on the leader for a file of 4 KiB, extrapolated from the table. Payloads of 64 KiB and more were left out at first, since one hash added about
40 µs for each MiB to the event loop's 54 to 61 µs.

**Written content.** XXH3's CPU dispatch gives equal hashes in 15 to 18 µs for a cached MiB, and 77 to 81 ns for 4 KiB (three runs on a loaded machine). All long inputs now use it.
The client hashes a request's payloads, and the leader verifies that just before it computes the entry's checksum. A mismatch is a retry, since any client could cause a stop.

| Process | Added hashes of a bulk payload |
|---|---|
| Client | One for each attempt |
| Leader | Two at the proposal, and one in its log write. One more for each send after that write |
| Follower | One on receipt, and one in its log write |

Sends before the leader's own write, and the application of an entry, skip bulk payloads: a later hash covers them. The existing block checksums became faster. No end-to-end rate was measured.

**A leader in the minority.** It stops serving once no quorum shares its write checksums. Stepping down would cancel its comparison, and
three different states would then pass the leadership around without ever being found disputed. The cost is one index scan without service.

**Changed tests.** These created a divergence by changing a value, which a checksum now catches first. They now also update the checksum, and assert what they did before:
`rebuild-decides-dispute`, `replacement-spreads-divergence` and `damaged-inline-blob-is-never-detected` (through `flip_bit_in_record`),
and the users of `tests/support/index_records.h`.
