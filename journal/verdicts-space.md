# Verdicts on the known issues of a full set

Each test under "Fixed" fails on 69df01d7. `space-admission.md` has the design.

| Row | Test | Verdict | Evidence |
|---|---|---|---|
| Writes after the removal of an open file take the writebacks' part | `caches/unlinked-file-takes-writeback-reserve` | Fixed | The advance is deleted |
| The log for a dead member takes it | `caches/mapped-stores-exhaust-reserve.degraded` | Fixed | The leader drops that log first |
| Overwrites take the part for holes | `caches/overwrites-take-reserve-of-holes` and `.failover` | Fixed | Growth has its own counter, which a new leader measures before it refuses a store |
| Stores to holes, first fault on a full set | `caches/full-set-loses-stores-to-holes` | Turned into a clear error | `SIGBUS` before any store |
| Another program has taken the part before the first fault | `caches/other-program-takes-writeback-reserve` | Turned into a clear error | The same |
| Stores to holes, if the first fault came earlier or only a later chunk's set is full | `caches/earlier-lease-loses-stores-to-holes`, `caches/full-chunk-set-loses-stores-to-holes` | Turned into a clear error | `space-page-faults.md` |
| Overwrites during a rebuild of up to `request_timeout` | `caches/rebuild-loses-stores-on-full-set` | Fixed | They wait for the garbage that the source keeps |
| Stores to holes that were cached before the set filled. Overwrites during a longer rebuild, or if another program takes their part after the first fault | `caches/full-set-loses-stores-to-holes.leased` | No bug | [Below](#failed-writebacks) |
| Locks, holes, open files and directories use up the reserve | `storage/holes-stop-full-set.leases`, `SpaceCostTest` | Turned into a clear error | Every entry is charged its read set, and followers report their free space. Only page leases have a fault test. Completions, such as lock renewals and the times of wide directories, are charged but not limited, which is open: they too can use the ballast. A refusal would end locks and the listings that `rm -r` needs, and no test has exhausted a ballast with them |
| A hung member causes `ENOSPC` after a truncation or a failover | `storage/truncated-file-gives-enospc` and `.failover` | Fixed | A change that fits on the leader waits |
| `ENOSPC` ends a `shoal_pwrite` that has written a part | `storage/refused-write-changes-content.library` | No bug | `shoal.h` says that any part may have been written after a failure, and no promise covers a failed write. `shoal_pwrite_ordered` has the mount's behaviour |
| The same for an asynchronous direct write | None | No bug | On a full ext4 under Linux 7.3, an `io_uring` write of 8 MiB with `O_DIRECT` over 2 MiB of data returned `ENOSPC` and had changed those 2 MiB. That held for a sparse file, for an extension, and for a synchronous `pwrite` |
| The same for a stalled write across the end | The scenario `stalled-write-on-full-volume` | Fixed | The reply to the abandonment has the size at the fence, so the call returns a short count |
| Another program exhausts the ballast | `storage/other-program-exhausts-ballast` | Open | A `chmod` is now refused before it needs the ballast, but the test still fails. From reading, entries that are admitted before the next measurement suffice. A ballast of whole log segments that are renamed, not released, might end the race for the log, but not for the index. The test now stops the server after each release, so the other program always wins |
| A rename to a longer name gives `ENOSPC` | `storage/full-set-refuses-renames` | No bug | `rename(2)` lists `ENOSPC` for a device without room for the new entry, and no finite reserve holds all names. On a full ext4, 985 of 1,000 such renames gave `ENOSPC`. The test asserts the documented limit |
| The unlink of one of several links gives `ENOSPC` | `storage/full-set-refuses-renames.unlink` | Fixed | Such unlinks may copy 1/32 of the reserve without free space |
| A longer series of such unlinks gives `ENOSPC` | `storage/unlinks-of-links-stop-full-set` | Open | Each copies a record and frees nothing. Without a limit they would take the ballast from the removals that free space. The test checks that those still work |
| `msync` takes a second on a full set | None | Open | A delay, not attempted |
| The wait for space restarts for each MiB of a `splice` | `storage/splice-restarts-wait-for-space` and `.io-uring` | Open | A delay of a call that makes progress. The mount would have to recognize the parts of one such call. Not attempted |

## Failed writebacks

This verdict rests on the manual page, since [a full ext4 behaves differently](verdicts.md#second-readings).

| Question | Answer |
|---|---|
| Do the manual pages permit it? | mmap(2) and msync(2) guarantee no writeback before `msync`, which calls `vfs_fsync_range`. msync(2) lists no I/O error at all. fsync(2) lists `ENOSPC` for space that runs out during the sync, and for file systems that do not allocate at the write |
| What does ext4 do? | On a sparse loop device in a tmpfs of 24 MiB, stores to 64 MiB of cached holes succeeded, and `msync` gave `ENOSPC`. If the file system itself is full, ext4 raises `SIGBUS` at the store instead |
| Could the mount refuse the store? | `fuse_page_mkwrite` sends no request. Only a replicated reservation for every cached hole could replace it, and loads would then take space |
| Is a promise broken? | P1 covers a store once `msync` or `fsync` has succeeded |
| Is anything silent? | The test requires `ENOSPC` from `msync` and from another descriptor's `fsync`, `SIGBUS` from a later load, and whole pages. Before, it required that the stores be saved, and was an expected failure. The long rebuild and another program's files end in the same refusal (read, not tested) |

## Check by a second model

| Subject | Attempt | Result |
|---|---|---|
| "No bug" for longer names | The same renames on ext4 | Confirmed |
| "No bug" for `shoal_pwrite` | A direct `pwrite` on ext4 | Confirmed |
| The refusal of a sparse file's lease | Readers and overwrites, against 69df01d7 | A regression, now fixed (`caches/full-set-fails-readers-of-sparse-file`) |
| The refusal fence | Four leaders killed during 18,000 renames and links and their unlinks, of which only 5 were refused | No difference from the calls' results (`storage/failover-repeats-change-on-full-set`) |
| A dead member returns during writeback | A rebuild of 1 s, and one slowed to over 20 s | The second lost stores, and is fixed |
| One follower's disk is filled | `storage/safe-to-stop-counts-stalled-member` | A regression: `chmod` gave `ENOSPC`. Such a follower no longer limits records. Always taking the majority's free space was rejected, since rewrites could then fill a smaller member |
| Access times | Reads of 1,300 files with 50 KB attributes, without space to compact the index | The set kept working. Their entries were completions, and are now rewrites |
| The four changed tests of `space-admission.md` | Compared with their earlier versions | As strict. The added load had hidden the regression above |
