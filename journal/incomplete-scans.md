# Scans that omit records

**How it showed.** With one flipped bit in a leader's table, RocksDB ended a scan early and reported success. A listing had 34,755 of 40,000 names,
and after a drain all 400 sampled files gave `EIO` on every replica. One read option fixes that bug (rocksdb-assumptions.md).
The design was at fault too: three replicas protected nothing, because the leader's scan alone decided what was copied before all three purged.

**Rule.** Before data is destroyed, the read that justifies it must match a second replica's, or a counter that the writes have kept.

## Where a read leads to a deletion

| Step | An omitted record caused | Check | Scenario |
|---|---|---|---|
| A move's scan, then its purge | Files lost on all replicas | `MoveChecksum`, and `confirm_writes` | `move-with-persistent-omission`, `move-with-transient-omission` |
| A move's change log | The same | Its ids are consecutive | Unit test |
| A move's retry records | A request runs twice | The checksum's scan adds them to the change log, and `confirm_writes` covers their number | Unit test |
| A move that an earlier release began | Files lost on all replicas | It is cancelled and repeated | `upgrade-keeps-unverified-copy` |
| Widening | Lost names | `entry_count`, and a lookup of each entry | `widening-with-omission`, and a unit test |
| `rmdir` of a wide directory | Files without a directory | `confirm_writes` | `rmdir-with-omission` |
| Recovery of a transaction, from decisions that a scan loaded | Half of a rename aborted | `confirm_writes` | `transaction-recovery-with-omission` |
| The sweep of chunks. Its lookup passes a key filter that a scan built | Content replaced by zeros | `confirm_writes` | `chunk-sweep-with-omission` |
| `load_extents`, then hole punching | Blobs destroyed on one replica | The segment's live bytes | `hole-punching-with-omission` |
| `load_usage_table`, then the deletion of segments | The same | A lookup for each other file | `startup-with-omission` |
| A rebuild or a replacement | Nothing: a copy's digest has no vote | Unchanged | `rebuild-with-omission` |
| A rebuild while the third member is down | Two replicas confirm an absence, and a replacement spreads it to the third | `KeyChecksum` | `only-source-with-omission` |
| A listing of a narrow directory | A program acts on the absence | `entry_count`. For several pages the client compares it, and the last page fails | `narrow-listing-with-omission`, `paged-listing-with-omission` |
| `rmdir` of a narrow directory | Nothing: it reads `entry_count` | Unchanged | |
| Other scans in `apply`: purges, discards, trims, block maps | One replica diverges, and is replaced | Unchanged | |
| The leader's scans for garbage | Garbage stays longer | Unchanged | |

Each scenario of a check with a `SafetyRule` loses data if that is disabled.

## Options for moves

| Option | Verdict |
|---|---|
| Compare snapshots after the handoff, and only then purge | Not built. The destination would serve and change an incomplete copy, and nothing could merge the two |
| A digest of the whole source before each move | Not built. Each move would scan the whole index, and a transient omission in the export would pass |
| Permanent counters for each slot | Not built. Every write would need a lookup, existing data a migration, and a count misses stale values |
| **A logged checksum of the moving slots, compared before the handoff** | A failure is an ordinary cancellation, with its warning and its retry. The pause gets no new step |

It costs the source one commit for each 2,048 records, and one lookup for each write to a moving slot.
Draining one of two sets that held 60,000 files of 1,000 bytes took 2.27, 1.87 and 2.05 s with 69df01d7, and 2.26, 1.90 and 1.84 s with the checksum.
The runs alternated on one busy host, without client load.
Beside eight closed-loop publishers and with 32,000 files on tmpfs, a drain took 1.16, 1.63 and 1.81 s with 69df01d7, and 1.53, 1.74 and 1.56 s with the checksum.
The slowest publish, which bounds the pause of a handoff, took 40, 23 and 33 ms against 31, 22 and 41 ms.

The first version hashed a newly written blob as a removal, which the scenarios above missed, because none wrote during its move. A unit test found it.

The first version also let a move of an earlier release finish unverified. With one flipped bit and an upgrade in the middle of a drain,
that lost 1,241 of 40,000 files. With the cancellation, none was lost. It costs one repeated copy.

It also accepted any second voter. A lagging member that was rebuilt from the faulty leader, while the third was down, confirmed the incomplete checksum
(`move-after-rebuild-with-omission`). Before the handoff, a move now needs two voters that are not unverified copies, or all voters.
A copy that has passed the `KeyChecksum` below [counts too](bug-drain-of-degraded-set-never-ends.md).

The lookup for each write is outside the read sets, so `ReadSetCheck` accepts it during a move, for written keys of slots only.
If that key is not cached, the lookup blocks the event loop.

An inconsistent segment is kept, and does not stop its member. If the counter were wrong by a bug, all three members would stop.

## Options for rebuilds

| Option | Verdict |
|---|---|
| Wait for the third member's digest | Not built. A set that has lost that member could never be rebuilt |
| A count of keys | Not built. An omitted tombstone would hide an omitted key |
| A checksum of keys and values | At first rejected, since each overwrite would need its old value. The old record's checksum suffices, and the read that shows its existence has it. So it now seeds the key's hash, for no further lookup |
| **A sum of the keys' hashes, stored with each batch** | No work on the event loop. The background writer looks up a key only if no read has shown whether it exists. Its cost was not measured |

The sum covers the stored index and not the write buffers, so a checkpoint adds up the keys below the buffers. Its cursor carries the partial sum, and a repeated batch is verified like the first.
A mismatch fails the rebuild and stops no member. `move-after-rebuild-with-omission` now removes the leader's sum, since its rebuild would otherwise fail.

## What remains

- The listing of a wide directory has no count to compare with (K43; the scenario `wide-listing-with-omission` is expected to fail). It would need one for each directory and slot, at each pinned snapshot.
  Two other designs were rejected on paper. A follower's comparison adds a round trip to each page, and differs for a changing directory.
  A stored sum for each directory and 1/256 of its hashes adds a record to each batch, and makes a page scan two whole parts: 7,800 more keys for a million entries on a set.
- An index of an earlier format gets the sum from the migration's scan, and later keys are unprotected until then.
- In those cases a member that was rebuilt from the faulty one can confirm an absence while the third is down, and a replacement of the third spreads the omission.
- A set whose only source fails the check stays without a second member. The status [says why](bug-failed-rebuild-is-only-logged.md).
- A move that an earlier release has already handed off finishes without a checksum.
