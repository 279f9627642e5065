# The open tail

`program > file` ran at 3.7 MB/s, because each write waited for up to three commits. The [buffering](write-behind.md) of release 0.4.0 was fast,
but [could leave a short file behind an exit code of 0](bug-redirection-loses-output.md), so 0.5.0 turned it off.
Both earlier designs needed the client to report a loss. This one logs the risk first: a client buffers only while the inode has its open tail,
and a file whose tail outlives its writer does not open. Safety needs no timeout, space estimate or surviving process.

## Rules

| | Rule | Disabled in the simulator by |
|---|---|---|
| R1 Open | An unbuffered write opens the tail in its own commit, only together with the write lease. The client buffers after that reply, within the lease's term | `OpenTailBeforeBuffering` |
| R2 Close | The client saves its writes, and then closes the tail. That commit ends the lease. A client that has discarded a byte never closes. After an opening write has failed, it closes | `KeepTailAfterDiscard` |
| R3 Keep | Only R2, an acceptance, or a truncation that would have removed the unsaved bytes removes a tail. A file with a tail gets no second one | `KeepTailAfterRevocation` |
| R4 Read | Other clients recall the lease first. If a tail remains, a read-only `open` and every read give `EIO` | `RefuseIncompleteFile` |
| R5 Replay | A timeout discards nothing. A save names its tail and the expected size, and needs no lease. After a lost reply, it resumes from the tail's `end` | `CheckSavedTail`, `ResumeFromTailEnd` |
| R6 Space | A quota never refuses a save. Within 256 MiB of a limit the client stops buffering, so `write` fails. A set that still refuses a save causes a discard | |
| R7 Exit | `close` waits up to `request_timeout`, or 1 s if its caller is killed or exits with an error | |
| R8 Sync | Without SYNCFS, a mount buffers only while its barrier is armed, and only before Linux 6.18 | |
| R9 When | `BurstDetector`. By default a tail opens only on a file that the descriptor has written from empty, never after an `fsync`, and never for writes below 4 KiB | |

R1 to R5 give safety. `tests/simulation/open_tail_model.py` finds no violation in 3.5 million states, and one without each of 18 of their parts.
It has one file and two clients, and omits chunks, overwrites, acceptance, R7 and R8. It releases the lease in a step of its own.

## Faults

A fault hits `program > file` in a burst (`burst-redirection-under-faults`). The program checks `write` and ignores `close`.

| Fault | 0.5.0 with `write_behind` | Open tail |
|---|---|---|
| Quota lowered | Exit 0, short | Complete, or `write` fails |
| Set fills during a partition | Exit 0, short | `EIO` |
| Leader killed | Complete | Complete |
| Outage beyond `request_timeout` | Exit 0, short | Complete afterwards |
| Partition beside a reader | Exit 0, short | `EIO` after 12 s; complete once it heals |
| The same, and another host appends | Exit 0, short | `EIO` |
| The same, and another host rewrites | New content | New content |
| Eviction; `SIGKILL` of the mount | Exit 0, short | `EIO` |
| The same, writer idle for 0.5 s | Complete after 11 s | Complete at once |
| The same, log of lines | Short after 12 s | Complete at once |
| Job killed while cut off | Ends after the timeout, short | Ends after 1 s, complete |

## Speed

MB/s with a final `fsync`, on an idle 32-core machine with 12 servers on one disk. "1 commit" is a write within the first MiB: the best that write-through could reach.
The null file system discards writes in one thread.

| | Write-through | 1 commit | Prototype | Null |
|---|--:|--:|--:|--:|
| 8 KiB | 3.6 | 8.6 | 72 | 196 |
| 1 MiB | 109 | 129 | 582 | 3,990 |
| 1 MiB, 16 streams | | | 453 | 6,960 |

The finished design, as medians of three alternating runs and their ranges. The second column adds the larger buffers, which change only the streams, and the [skipped inspection](#inspecting-the-caller), which changes only the 8 KiB writes and is not in the product.

| | Buffer of 16 MiB, each caller inspected | 64 MiB for a file and 256 MiB in all, repeated blocks not inspected |
|---|--:|--:|
| 8 KiB, 12 servers on one disk | 75 (74 to 90) | 81 (81 to 112) |
| The same beside a remote `ls -l` twice a second | 75 (73 to 78) | 80 (76 to 92) |
| 1 MiB | 548 (522 to 592) | 797 (670 to 808) |
| 1 MiB, 16 streams, after the disk had taken 7.5 GB | 155 (152 to 158) | 181 (179 to 226) |
| 8 KiB, 48 servers on tmpfs | 80 (80 to 81) | 91 (90 to 96) |
| 1 MiB | 782 (585 to 850) | 1,064 (1,057 to 1,071) |
| 1 MiB, 16 streams | 782 (620 to 923) | 1,428 (1,219 to 1,493) |

On tmpfs, the prototype's limits were these. Removing the pacer, or 8 stream threads, gained nothing.

| MB/s | 1 stream | 16 streams | Limit |
|---|--:|--:|---|
| Buffer of 16 MiB | 616 | 523 | The buffer |
| 128 MiB | 731 | 772 | About 215 for each set: the leader's event loop does the TLS and socket work of chunks |
| Also 24 servers | 1,220 | 1,270 | The sets again |
| Chunks sent without content | 2,400 | 3,490 | The mount's event loop, which copies each byte four times |

## Wrong guesses, and options not taken

| Idea | Result |
|---|---|
| Fail only the read of the last byte, so that every log stays readable | `bcftools view`, `minimap2`, Perl, `getline`, `fgets` and `while read` took `EIO` for the end, and exited with 0. With a failing `open`, all print an error, and only Perl's `<>` still exits with 0 |
| Keep a log that is written in blocks readable | No design that buffers can: to a server it equals an output whose cut-off mount was killed before the job's exit. Hence the limits of R9 |
| Space grants; a buffer in shared memory | On paper: 12,000 clients times 133 sets, and no help in a partition; no help if both processes die |
| The backoff of 1 s after a recall | A remote `stat` twice a second left 37 MB/s of 272. With 10 ms, 252 |
| A save that finds no tail has been saved or truncated | False once an owner can accept a file: the writer's `fsync` would have succeeded. The client now reads the attributes, and reports a loss unless the file was emptied or its own closing save explains the size |
| Every request of a closing save carries its `TailChange` | The cancellation of an append after `ENOSPC` would then have closed the tail of a short file |
| Delete the refusal of renames after a loss | Lost stores to mappings have no tail, so they keep it |
| Revoke a silent holder's lease only on a conflict | A conflict needs a grace period for a holder that has just returned, and that cost 4.8 s for each file of a dead host. A revocation loses no write any more, so every set revokes after 12 s. The price: a read between a writer's return and its save gets `EIO` |
| A snapshot's reader treats every tail as incomplete | A backup would fail whenever a job writes. The revocation marks the tail as abandoned, and only that counts. That was too weak: a backup directly after a killed mount's job saved the short file. The reader now also asks the live inode, and refuses the file if the same tail was abandoned without another commit |
| A backup may fail on an incomplete file | One killed `shoal cp` stopped all backups of its project. A run now saves the other files, and then reports it |
| Only the writer's own `fsync` reports content as saved | So do `syncfs`, `RWF_DSYNC` and another client's write with its `fsync`; each now ends the buffering of that file. The `fsync` of an incomplete file succeeded too, and now fails. An `fsync` on another mount that has written nothing sends no request, and remains unseen. So does `sync` through the barrier, which looks like the kernel's periodic writeback |
| A simulated burst that never buffers has a tail without a known lease | Closing such tails changed nothing. A partition had dropped the renewal of the watch, and the client wrote through until that request timed out |
| `sync` may time out | The barrier was then disarmed, and a repeated `syncfs` succeeded with unsaved writes. Both now wait without a limit |
| Whoever finds a file empty has created it | Jobs share a log that was created empty, and a paused one made it unreadable. `O_APPEND` now needs a create or truncation on that mount |
| An incomplete file is a fault of `fsck` | Every dead client host would make the volume unclean and fail a repair. It is listed, but not counted |
| Gather a split call to its end before buffering it | It kept a crash from leaving part of a call. Such a file no longer opens, so calls of any length and of untraceable callers are now buffered in parts |
| The idle timer may run while a write waits for the survey of free space | With one set down, the tail closed before the survey ended, and the write was never buffered |

A child's `exec` closes the descriptors that it has inherited, which closes the tail and waits for it. Tests that ran `nft` after opening a tail buffered nothing.

## Overwrites

Buffered overwrites were built and reverted; the commit "Buffer the overwrites of a new file" has the code, and the fields `has_overwrites` are unused since. A tail with `has_overwrites` covered bytes below the end, and close ranges were saved as one write after a read of the gaps.
1,000 random writes of 100 bytes to a file of 2 MiB then took 46 requests, and 1,000 blocks of a preallocated file 33. An independent test found two faults:

- Overwrites were saved after later appends. A snapshot of a loop of `pwrite` to a header and an append had 1,787 records, but a header that said 1,775. A snapshot must be a prefix of the calls, and merging in order needs one commit for many ranges on several sets.
- Another client's write fenced the unsaved overwrites, unless it asked for a tail itself. The replay then replaced its synced bytes.

## Inspecting the caller

Only `/proc/TID/syscall` tells whether the kernel has split a call, and it shows nothing until the caller sleeps. A mount that polls for requests usually reads it too early, and waits.
"Inspect no caller for a repeated block of a burst" skipped the inspection for a WRITE of the same thread and length as the last inspected call with one buffer. That gained 8% to 14%, and was reverted because it is a guess. It is wrong for a `writev` whose first 256 pages
have exactly that length, and a concurrent reader can then see the file end within that call, which release 0.5.0 excludes. Inspecting at the time of a recall instead would be exact, but must also cover local reads and every other close of the tail.

## Not built

| Part | What stands in the way |
|---|---|
| One commit for an unbuffered write beyond the first MiB | The bytes and the size are on different sets. Keeping the append's epoch would give two. One needs the file's last bytes in the inode's set |
| Buffering beside a remote `tail -F` | Its open descriptor holds a watch, which excludes the write lease. Polling by name is buffered |
| Content and attributes of a small file in one closing commit | An unsafe patch halved `tar x` of 400 files, from 2.4 s to 1.17 s. The create would have to open the tail, and others' permission checks to recall its lease |
| A lasting verdict for a snapshot within 12 s of a writer's death | The live inode is its only evidence, and a rewrite removes that (`rerun-makes-short-snapshot-readable`). The revocation should also mark the inode's retained version that has the same tail and `end`: no commit of the writer followed that version. Replicas and moves must then agree on a change of a past version |
| Ending the buffering at another mount's `fsync` | A descriptor that has written nothing sends no request. It would need a mutation that notifies the watchers without changing the inode |
| Deferred creates | They gave the main job 12% to 16%. A logged lease on the name costs the commit that it saves, and an unlogged one lets two `O_EXCL` creates succeed after a pause |
| Chunk traffic off the leader's event loop | It is the limit of streams, with the disk |
