# A key filter that survives a restart

## Problem

A create looks up several keys that do not exist. One Bloom filter for the whole index answers those lookups, and is most of the gain in
[storage](storage.md). On a set of 10 million files, release 0.5.0 lost it in two ways:

- After a restart only writes rebuilt it, by 65,536 keys a batch, and it started over twice as it grew. Six minutes after its restart, a
  follower's event loop still took twice the time of the other's. At 100 million keys that would last for hours (computed), after each rolling upgrade.
- It was dropped for good above 134 million keys for each GiB of `memory`, without a message. A set of 22 million files and 15 TB has about 100 million.

## Options

| Option | Result |
|---|---|
| Save the filter in a file | Not built. After a crash it must cover exactly the flushed state, so it needs a write of 200 MB with each flush, or a log of its own. A wrong bit hides a key |
| Load it on a thread at the start, and let writes drive later rebuilds | A prototype. It loaded 10 million files in 16 s, and raised creates from 10,300 and 10,800 a second to 16,000 and 15,400. It left two mechanisms |
| **One thread builds every filter** | Chosen. The scan also leaves the thread that writes the index |

A filter is built for 4 keys a word, and rebuilt at 8, where 3% of the absent keys pass. Its first size comes from RocksDB's estimate of the key count.
The limit is `key_filter_memory`, whose default holds 268 million keys at that rate. A fuller filter stays in use, since it is still right.
The scan takes a new snapshot every 65,536 keys, so it keeps no compacted table on a full disk.

On a busy machine, a restarted server read its index of 8 million files and 1.9 GiB for that in 20 s.

**Cost.** The filter is no longer a part of `memory`: a server takes up to 2 more bytes a key, and 3 during a rebuild. Each start reads the whole index once.

## What failed

The first version sized a rebuilt filter by the keys in the old one. Removed keys count there, so creating and removing files doubled it again and again.
Release 0.5.0 did the same up to its limit. `FilteredIndexTest.DoesNotGrowWithRemovedKeys` found it. Removals are now subtracted.
