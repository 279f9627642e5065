# The index was rewritten continuously

**The split tables that this entry chooses are [withdrawn](#split-tables-are-withdrawn).**

## Problem

At 10 million files and 1,500 creates a second, each replica of release 0.5.0 wrote 43 KiB for a file of 300 bytes, and spent 412 µs of background CPU on it. A file has 235 bytes of index.
Lease marks and decisions are removed soon after their flush, which leaves a dense run of tombstones in about every second table. That marked the table for compaction.
It spans all keys, so RocksDB rewrote each level below it: 1 GB for 50 MB of new records. The first guess, the extent records, was wrong.

## Options

| Option | Rule |
|---|---|
| Tiered | Universal compaction with 8 sorted runs and 50% of extra space. The commit "Use tiered compaction in the index" (`b79161a2`) has it |
| Split | Leveled. Below level 0 a table holds one kind of records. A flushed table is marked if half of it is tombstones, another for 4,096 tombstones among 8,192 entries |
| **Split, with density** | Tombstones count only if their key range is small in all levels. The level below level 0 has at most 64 MiB instead of 256 |
| Keep short-lived records out of the tables | Not built. A flush must hold the whole state, so that the log before it can go. Tombstones are only 6% of the flushed entries, and once split, the tables of marks and decisions took under 0.1% of the compactions' output |
| `SingleDelete` for them | Not built. It needs exactly one earlier write of the key, which released indexes do not promise |

Two-minute trials of the first two gave 2.4 and 7.3 KiB at 10 million files, with the log. They said nothing about removals or a full disk.

## One set, three variants, 50 minutes

`scripts/measure-large-set.sh` with one variant on each member, `memory = "512MiB"`, and ext4 on loop devices. One run, on 32 cores with a load average of 50 to 260, so trust the bytes more than the times.
The fill was stopped at 7.8 million files, and the steady phase ended at 8.4 million. No read gave a wrong answer, and a final `fsck` found three equal replicas in 217 s. Index bytes are from RocksDB's flush and compaction events.

| For one file | 0.5.0 | Tiered | Split | Split, with density |
|---|--:|--:|--:|--:|
| Fill: index KiB | 11.1 | 1.2 | 2.3 | |
| 1,500 creates a second: index KiB | 36.3 | 0.8 | 3.9 | 1.1, 1.3 |
| All KiB, with the log | 39.5 | 2.5 | 5.7 | 4.6, 4.5 |
| CPU outside the event loop, µs | 322 | 27 | 51 | 29, 38 |
| Removal beside 500 publishes a second: index KiB | 55 | 13 | 38 | 11.5, 6.3 |
| Random `stat` after the page cache was evicted, second 20,000: KiB read | 11.2 | 11.6 | | 11.2 |
| The leader's CPU for it, µs | 345 | 440 to 490 | | 420 |
| Full disk: index in GiB, 60 s after a removal | 1.8 | 3.5 | 1.8 | |

The last column ran later, on the second member and on the one that had run 0.5.0, which opened its index as it was. Its steady phase lasted only 200 s, too short for a compaction into the last level.
Those added 2 KiB in the column before it, so expect about 3 KiB of index and 6 in all (computed). Its removal includes compactions that the full disk had requested.
In those same two phases the tiered member, still merging after the full disk, wrote 42 and 9 KiB in all.

The full volume refused writes and served removals with every variant. While a disk is short of space, each variant compacts on a whole core, because `is_full_compaction_due` then holds after few changes.

## Choice

Tiered compaction writes least while files are only created, but the difference is now smaller than the log. On the full disk it merged the whole index four times in three minutes, and so kept
2.4 to 3.5 GiB for 1.8. One merge took 51 s. It also breaks two assumptions of the space accounting. RocksDB's estimate of live data omits the newer runs, so up to a third of a healthy index counts as garbage (read, not measured).
And `SuggestCompactRange` marks nothing while all tables are in level 0.

## What failed

- **Splitting alone moved the problem to removals.** Removing task directories scatters tombstones over all entries and inodes. In the new table they are adjacent, so each flush of 3 MiB rewrote the 450 MiB of its kind.
  They slow no scan, since live records lie between them. Hence the density: 4,096 tombstones count if their range has at most 4 MiB. A large directory that is emptied still meets that.
- **A ratio without a minimum** marked tiny flushes. `storage/damaged-manifest-rolls-back-index` then never found a flush without a compaction.
- **`CompactionControlTest`** waited for one table. With tiered compaction that is the real defect above. With split tables its keys merely had ten first bytes.
- **Two cases of `LocalEngineTest`** made the tables unreadable and expected a failed lookup. The block cache answered it, unless a compaction had replaced the table. They now start with an empty cache.

## Split tables are withdrawn

With them, `storage/removals-stop-revived-set` left one member with a full disk. Its index exceeds its free space. A compaction fills the disk, and RocksDB then repeats a write that fails with `ENOSPC` every 5 s.
The member applies nothing more. Why its space does not return was not traced.

| Variant | Runs with a full disk |
|---|--:|
| Split tables | 5 of 42 |
| The same with `max_compaction_bytes` of 8 tables instead of 25 | 2 of 36 |
| No split, and the rule for dense tombstones | 0 of 54 |
| Release 0.5.0 | 0 of 9 |

The wrong guess was that the size limit of a compaction decides it. Splitting only on large disks would pass the test, but their reserve also holds only 16 tables.
So the option `sst_partitioner_factory` is unset until a member recovers from a compaction that fills its disk. The rule for dense tombstones remains. Its gain without the split is not measured, so the figures above do not hold for the product.
