# `program > file` exited with 0 and left a short file

Covers K1, W14, W15, `redirection-loses-output-under-faults`, `redirection-loses-output-in-full-project` and `full-chunk-set-loses-buffered-writes`.
Models that tested the mount independently found them.

## How it showed

A program checked every `write`, and the shell ignored the result of `close`. The file was short or empty after a lowered quota, a partition beside a reader,
an outage beyond `request_timeout`, and an eviction. No fault was needed in a project that had long been full, or beside a set that had long been full.

## Cause

A buffered write succeeds before a server has accepted it. Each guard guessed that it would be accepted, and took missing information for free space.

## Fix

Mounts write through by default, on every kernel. Buffering needs the option `write_behind`. `shoal cp` checks `close`, and keeps buffering.

| Silent losses in the four faults | |
|---|---|
| Release 0.4.0 | 4 of 4 |
| With stricter guards | 4 of 4 |
| Write-through | 0 of 4 |

Safer buffering was tried first, and cannot keep the promise:

| Case | Why it stays silent with the option |
|---|---|
| Space or quota ends after a set's report | 12,000 clients may buffer 47 GiB against a margin of 256 MiB. Only replicated reservations would help |
| The writer is cut off for 12 s beside a reader | The server cannot tell whether writes were buffered. Marking every such file would give `EIO` for the log of each paused, idle writer |
| An outage beyond `request_timeout` | A mark needs the set that is down, so `close` would have to wait without limit |
| An eviction or a recovery | The client can write no mark |

Even with a mark, the program would exit with 0. `redirection-loses-output-under-faults.write-behind` shows these cases as an expected failure.

Two more remedies were built as prototypes, and run with that test:

| Prototype | Silent losses that remain | Why it was discarded |
|---|---|---|
| Repeat a save that has timed out, while the lease holds | Quota, partition and eviction | Every call that waits for the writes then outlasts `request_timeout`, and so would `shoal cp`. `lost-buffered-write-fails-later-calls` fails, because its calls succeed. A wait with a timeout needs an error path at about 30 callers, which order their changes behind the writes |
| After a loss, the client marks the file as suspect | Eviction | Content that `fsync` had confirmed gives `EIO` too, also for a program that has handled the error. `lost-buffered-write-fails-later-calls` fails in that read. A mark that waits for an outage can hit a file that another client has rewritten |

Not built: a mark only for a file that was never synced, on the condition that it is unchanged since the writer's last commit. It needs a new request, and cannot cover an eviction.

## The guards of the option

| Long-standing shortage | Mistake | Rule |
|---|---|---|
| A project that other sets have filled | The leader answered from a status of any age, and from none | Without a current status, the project counts as nearly full |
| The set of a later chunk | The client knew only the sets that it had changed in the last 10 s, and replies to `WriteChunk` never had the flag | A write beyond the first chunk is buffered only within 2 s of a survey of all sets that found none nearly full |

The first attempt at the second rule required a recent reply from each chunk's own set. With many sets that writes most new chunks through, and a client buffered nothing for a set that had just gone down,
which `killed-mount-leaves-partial-write` and `library-lock-does-not-sync` need. The survey is that of `statfs`, so its cost does not grow with the number of clients. A streaming client sends one request a second for it.
A write first waited for the survey and then checked the age of its inode's last report, which a slow survey had outdated. That age now counts up to the write's arrival.
A set that is both full and down still counts as free if it has never answered the surveying leader.

## Cost

On tmpfs, medians of 3: writes of 80 bytes take 26 times as long, of 8 KiB 13 times, and of 1 MiB 1.5 times. A publish is unchanged. `write-behind.md` has about 45 times for 8 KiB on a disk.

## Tests

Every fault test and benchmark script about buffering passes the option. The mount tests that write content run a second time with it, and so does the promise checker.
Without `--write-behind` the checker again requires each write to be durable when it returns, the library writes through, and `append-buffered` uses `O_APPEND` (W15).
`SyncfsTest.WritesSurviveAKillWithoutAnySync` is back, also for the option `write_through` (W14). `torn-append-after-kill` and `reader-sees-zeros-in-appended-data` have a variant for each mode.
