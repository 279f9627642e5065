# Repairs that did not happen, lost blocks or filled the set

A model that tested the storage independently found the three scripts. K114 came from reading the code.

| Case | Cause | Fix |
|---|---|---|
| `storage/scrub-leaves-blobs-damaged`: a pass reported no damage and left damaged blobs | The cleaner moves blobs unverified. The repair then dropped its copy, and the scrub took any new location for a repair | A changed location is read from the disk. The repair repeats while it is damaged, and the scrub reports it. Only stored copies count as repairs |
| `storage/blob-repairs-fill-set`: `ENOSPC` in a set that was a fifth full | Each repair took a pack, and the cleaner never merges packs | Repairs share a pack, with one write for each batch. It is not cleaned below 256 KiB, or during a write |
| `storage/rebuild-of-tiny-files-fills-set`: `ENOSPC` after a rebuild | The rebuild put inline blobs into packs, which `capacity` counts | It keeps them inline |
| K114: a move lost a block that only a follower had intact | Peers supplied only whole blobs. A rebuild even sent zeros for all blocks of such a blob | A peer sends its intact blocks. A repair, a read and a rebuild use every block that verifies |

The fetches of a batch now run 32 at a time. One after the other, two of them exceeded a rebuild's batch timeout beside a silent peer (by reading).

**Rejected.** Pointing the key to the written copy after reading the new location: a cleaning pass could start during that read, and would not see the blob in its pack.
A shared pack alone is not enough either. Its padding makes it a candidate at once, so slow repairs would still get a pack each.

**Open.** The replay after a crash leaves tiny blobs in the log, which is at most 256 MiB. The blocks of a blob that stays incomplete are fetched for each read, and not stored.

**Tests.** The scripts, `ScrubUnderLoadTest`, and `ScrubberTest.RepairsByReadsShareAPack` and `RepairsCombineTheIntactBlocksOfTwoCopies`.
