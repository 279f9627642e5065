# Many clients on one record

## Problem

Clients found out about contention by being refused, and tried again. Each refusal was a log entry, so the rate fell as clients
were added, and most of them got no answer.

| Record | What each client did |
|---|---|
| End of a file beyond 1 MiB | Polled for the append epoch, and logged its payload with each poll |
| Name that renames replace | Prepared the link drop of the file that it had seen there, which was gone by its commit |
| Link count | All waiters were woken and proposed at once, and one won |
| Fragmented chunk | All writers were proposed again after a defragmentation, and about 100 fitted |

## Options

Those that were not chosen were compared on paper only.

| Appends | Verdict |
|---|---|
| Queue for the epoch; each client writes its chunk | Three serial commits for each append, and a dead client stalls the queue. Kept for appends over 1 MiB |
| Keep the tail of the file in the inode's slot, and move it to its chunk later | One commit, but every read, overwrite, truncation and fence of the last chunk would have two sources |
| **The leader writes a batch to the chunks, and then logs each append with its offset** | Three commits for a batch. Readers, migration and fsck are unchanged, and the retry record is still written with the size |

| Renames onto one name | Verdict |
|---|---|
| Give the library's temporary name the slot of the final one | Helps no other program |
| Lock the destination first | Fair, but three serial commits each. Eight clients in a narrow directory need one, and share it |
| Commit, and drop the replaced link afterwards | `fstat` would show a link that a lookup has already seen replaced |
| **The leader orders the renames, and prepares all their link drops at once** | Two commits for a batch |

A link drop cannot belong to the client's transaction. A former leader may have prepared it for another inode, and the commit of the
repeated rename would then drop both.

Waiters are ordered by the start of their operation, not by arrival. A request that is repeated after 2.5 s or a failover
therefore regains its position.

## Results

Two sets, one process with a session and a thread for each client, 4 s a run, old and new alternately. Other work kept the load average of the
32 cores between 80 and 170, so the ratios mean more than the rates. The new build also had unrelated changes. Appended records were read back,
the final listing and link count were checked, and fsck was clean.

| Operations a second | 0.2.1, 8 clients | 0.2.1, 800 | Now, 8 | Now, 800 | Longest call at 800 |
|---|---|---|---|---|---|
| Append of 100 bytes | 715, 238, 219 | 8, 13, 6 | 803, 760, 645 | 6,405, 10,307, 10,448 | 1.0 s |
| Publish onto one name | 1,005, 1,155, 823 | 102, 402, 59 | 965, 1,568, 731 | 1,491, 2,789, 2,335 | 2.0 s |
| `link` and `unlink` of one file | 135, 307, 128 | 22, 46, 12 | 421, 337, 250 | 410, 396, 398 | 3.2 s |

In each run of 0.2.1 with 800 clients, over 600 were still waiting 3 s after the end.

These are single runs of 2 s, at different times. None of the three had collapsed before.

| Operations a second | 0.2.1, 8 clients | 0.2.1, 800 | Now, 8 | Now, 800 |
|---|---|---|---|---|
| Overwrite in one later chunk | 956 | 2,161 (longest 1.9 s) | 1,316 | 7,094 (0.17 s) |
| Create and unlink of one name | 1,743 | 3,937 | 2,592 | 5,724 |
| `mkdir` and `rmdir` of one name | 252 | 2,126 | 649 | 3,932 |

A single appender buffers under its write lease and makes 75,000 appends a second, which are not durable yet.

## What went wrong

- The entry of a staged append looked like that of `fallocate`, which cancels a pending append. So the second append of each batch read as
  zeros. The linearizability check found it in the first directed seeds, after 40 random seeds had passed.
- Queueing alone left 800 clients at 53% of the rate of 8 for `link` and `unlink`, even with each waiter logged right behind the resolution
  before it. Sharing the inode's lock among link steps gave the figures above. `link` then reads the count with another request.
- `rmdir` released the name when it found the directory wide, and met a newer directory in its next turn. The bound on log entries in
  `creations-of-one-name` showed it. It now keeps the lock.

## Advisory locks

Waiters polled. Holding the polls of all but the first four for 100 ms left 800 clients at 14 to 38% of the rate of 8. The leader now holds each
request until the waiter's turn, or for 2 s. In `lock-queue`, 30 waiters send at most 150 requests instead of 1,481.

Each call locks, increments a counter in the file, and unlocks. Other work saturated the machine in all runs.

| Build | Load average | Calls a second, 8 clients | 800 clients | Ratio |
|---|---|---|---|---|
| Polls, 3 s | 59 to 86 | 141, 250, 181 | 144, 229, 37 | 102%, 92%, 20% |
| Held requests, alternating with those | 55 to 69 | 159, 138, 198 | 176, 119, 97 | 111%, 86%, 49% |
| The same, at other times | 44; 60 to 70 | 380; 154, 117, 173 | 467; 82, 113, 94 | 123%; 53%, 97%, 54% |
| Without periodic timeout checks in the library, 8 s | 56 to 106 | 159, 171, 126 | 110, 104, 118 | 69%, 61%, 94% |

So the target of 80% is not shown, and the noise hides the gain over polls. In the last row the longest call took at most 1.3 times the median.
The leader used an eighth of a core. The 800 sessions used 18 s of CPU time in a run, and 22 s with the checks. We suspect their
handshakes with the followers and their five checks a second for a silent leader, but did not isolate those.

## What remains

- A waiter that already holds locks, such as a directory rename onto a contended name, still yields and starts again.
- While the set of a file's last chunk is down, waiting appends delay each other write to that file by up to 2 s.
