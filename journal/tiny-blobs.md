# Tiny blobs

While one set grew to 20 million files of 64 bytes, creates fell from 24,000 to 6,600 a second. Empty files did not slow down.

## Cause

A log segment of such files is mostly commands: about 150 bytes of garbage for each 64 live bytes. The cleaner moves a segment's
small blobs when the garbage exceeds their size plus a charge for each, and that charge was 64 bytes, so it moved every blob. A move
is cheap in bytes but not in index work: on the event loop it reads the blob's key, which is cold and random, and writes three keys.
Cleaning is deferred until there is up to 4 GiB of garbage, which hid the cost from short runs.

## Options

Three servers with `--capacity 4GiB`, so that cleaning starts early, and 800,000 creates with content. The variants ran at the same
time on a loaded machine. Cells give the CPU time of all three servers for a file, until they were idle, and the size of one data directory.

| File size | Charge of 64 bytes | Charge of 512 bytes | That charge, and content in the index |
|---|---|---|---|
| 64 bytes | 250 µs, 222 MiB | 148 µs, 267 MiB | 133 µs, 185 MiB |
| 64 bytes, again | 238 µs, 223 MiB | 143 µs, 262 MiB | 129 µs, 185 MiB |
| 256 bytes | 168 µs, 433 MiB | 169 µs, 434 MiB | 178 µs, 339 MiB |
| 512 bytes | 182 µs, 653 MiB | 165 µs, 660 MiB | 189 µs, 537 MiB |

The higher charge stops the moves, and keeps the garbage for good. Content in the index needs no extent key, lets its segment be deleted
whole, and is read with its location, but RocksDB rewrites it in each compaction.

Choice: both, with blobs of up to 256 bytes in the index. The first limit was 512 bytes, which costs 15% more CPU time than leaving
such a blob in the log. The choice is local to a replica: the digest uses only sizes and checksums, and a replay or a rebuild still
stores tiny blobs in segments. An older program would take the longer index value for damage, so the data directory's format version became 2.

A cost: a set's stored bytes, which status, leveling and the drain check use, leave out inline blobs, as they leave out inodes.

## 20 million files

`scripts/scale.sh large-set` with 64-byte files and `--memory 512MiB`, one run, on tmpfs at idle priority beside a load average of 60 to 120:
26,800 creates a second, every file verified, a peak of 302 MiB, 4.4 GiB in each data directory, and a restart of the whole set in 2.3 s.
The rate still fell, from 39,000 in the first 2 million to 21,000 between 14 and 18 million. The machine's load rose meanwhile, and so does
the work of RocksDB's compaction ([cpu.md](cpu.md)).
