# Removals freed nothing after another program had filled the disk (K25)

**Found by** a model that read the storage code.

**How it showed.** Another program filled three ext4 disks, and took the released ballast too. All files were truncated, and the set accepted no write.

**Cause.** Freeing space needs a log write and an index flush, and for small files a copy. The space for them was released in advance, to whoever asked first.

| Fix | What failed without it |
|---|---|
| Half of the ballast is released only for a log or index write that has failed, and only as much as it needs | The case above |
| Each pass that frees space refills that half | Beside an active filler, it shrank from 2 MiB to 292 KiB in 25 s |
| Copies, and compactions that delay no write, do not use it | They spent it before the first removal |
| If a copy does not fit, every dead block of the segment is punched instead | Small files freed nothing |
| The log leaves half of it, less 5% for each 100 ms of waiting | A burst of removals took all of it before the first flush. With a fixed half, a member stayed full |
| The index releases 16 KiB at a time, and pauses after a lost release | In 3 of 76 runs, the filler took all of it within one flush. With the pause, 80 of 80 runs passed |

**Cost.** None in capacity. Two syncs more for each segment while copies do not fit.

**Open.** A file system cannot pass blocks from one file to another, so each release is a race. A program that takes all free space without a pause can win
every one. Entries that free nothing also use up the ballast, which has 0.5 to 128 MiB.

**Tests.** `other-program-takes-ballast`, and its variant `small-files`. `other-program-exhausts-ballast` is an expected failure: it delays each release by 50 ms, so that the other program wins every race.
