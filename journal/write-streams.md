# Write streams

Write-behind sent one atomic append at a time: a reservation, up to 16 chunks, a wait for the slowest, and a publication.
Half of its 32 MiB waited meanwhile, and a writing mount exceeded its bound of 64 MiB.

## Decision

Beyond the first chunk, a queue keeps one append epoch for as long as further chunks follow. It sends each chunk once it is complete.
One publication at a time raises the size to the last whole write whose chunks are all acknowledged, and reserves the next 16 MiB.
The append stays pending until every sent byte is published, so whatever cancels it also hides the rest.
Content stays in memory until its publication, because a cancelled epoch must be written again.

## Results

An idle 32-core virtual machine with one disk, 12 servers and default settings; `d0145cda` and the new code alternately, three times each.

| | Before, 32 MiB | After, 16 MiB | After, 32 MiB | After, 8 MiB |
|---|---|---|---|---|
| `dd bs=1M conv=fsync` of 1 GiB, MB/s | 449; 421; 443 | 511; 490; 446 | 686; 655; 562 | 188; 204; 387 |
| `shoal bench create` of 1 GiB, MiB/s | 512; 436; 447 | 484; 526; 462 | 450; 597; 494 | |
| The mount's peak memory, MiB | 81; 80; 80 | 62; 61; 61 | 76; 77; 75 | 51; 51; 51 |

The budget is 16 MiB, because 32 MiB breaks the memory bound. About 30 MiB of each peak are pages of the program and its libraries.
**The goal of 890 MiB/s is not met.** The disk's own limit was not measured. A `dd` that directly followed the removal of 2 GiB reached 194 to 235 MB/s
before and after, so the order of the runs matters, and the column for 8 MiB may show that instead.

On one set, 1,200 separately connected writers of 1 MiB files reached 0.88, 0.89 and 0.86 of the rate of 16 before, and 0.85, 0.81 and 0.83 after. They do not use this code.

## Small writes

An 8 KiB write is one WRITE, without GETATTR or GETXATTR, and takes the mount four system calls. The same machine and runs:

| | `dd bs=8k`, MB/s, six runs | A flushed line of Python, µs, three runs |
|---|---|---|
| Before | 53 to 67 | 83 to 151 |
| Without the lookup of the caller's descriptor in `/proc` | 57 to 72 | 118 to 148 |
| Also polling `/dev/fuse` for 150 µs after a WRITE | 78 to 110 | 57 to 65 |
| Also reading a running caller's system call again, without a sleep | 76 to 100 | 50 |
| `spin_duration=800us` instead of those two | 81 to 123 | 48 to 61 |

The wrong guess was that the mount's own work matters. With a load average of 130 the old code reached 161 to 168 MB/s, because no CPU was idle.
On the idle machine, most of a write is the wakeups of the mount and of its caller. Polling removes only the first. **The goal of 174 MB/s is not met.**

## Buffered appends to an existing file: rejected

"Obtain the write lease after 16 appends to an open file" assumed that the writers of a shared log add only a few lines each. One burst refutes that.
In `caches/stopped-appender-blocks-shared-log`, a mount appends 200 lines and is stopped, and another mount then appends:

| | Delay of the other mount | Lines lost | Next `write` and `close` of the stopped mount |
|---|--:|--:|---|
| Without a write lease | 2.8 s | 0 | Succeed |
| With it from the 16th append | 12.0 s | 184 of 200 | `EIO` |

No count tells a private log from a shared one, and a logger rarely calls `fsync`. The change is reverted. The runs above never showed its gain, because their file had just been created by the same mount.
