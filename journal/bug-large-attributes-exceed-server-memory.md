# `large-attributes-exceed-server-memory` (open)

Found by a model that tested release 0.4.0 independently. Small requests on inodes with large extended attributes make all three servers of a set exceed their `memory`
setting by about 280 MiB, which they keep. With memory=32MiB, one `shoal rm -r` raises each from 31 to 310 MiB. A memory limit that follows the specification would kill
the whole set at once.

**Promise:** R5 (journal/specifications/admission.md, "Memory": caches and write buffers take `memory`, admitted content 1.25 budgets, and each request in progress about
3 KiB). The specification of storage excepts only bulk payloads, with 188 MiB for 128 MiB; these requests have no payload. docs/limits.md allows 128 KiB of attributes for
each inode.

**Trigger:** plain use. `shoal rm -r` removes 2,000 files with 125 KiB of attributes each, which a snapshot holds. `shoal cp` of such files gave 215 to 270 MiB, without a
snapshot of the copies.

**Cause, from reading:** the attributes are part of the inode record, so each unlink writes 125 KiB to the index, and as much again for its version
(VersioningStore::preserve_record). Admission counts only payloads. BufferedIndex::is_backlogged delays only later writes of the log (src/storage/log/segmented_log.cc),
and Applier::apply_entries (src/raft/applier.cc) applies all committed entries regardless. So the write buffer gets the writes of all 1,024 concurrent removals at once.

**Proposed fix:** let the applier wait while the index is backlogged, or store large attributes in records of their own.

With --control, the attributes have 100 bytes. Repeated 3 of 3, control 0 of 2.

**State.** No fix has been tried. The script is the test, and is expected to fail.
