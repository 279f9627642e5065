# Write-behind

[The open tail](open-tail.md) has replaced the lease check of a save, and the rules for a loss.

Each write waited for up to three commits, so `dd bs=8k` of 122 MB took 42 s. The first buffering design was deleted (`bug-buffered-writes.md`):
it published runs out of order, had no bound, and `syncfs` could succeed on a dead mount. SYNCFS (`fuseblk.md`) ends the last.

## Decision

The queue holds one contiguous range at the end of the file. A batch is one atomic append with an expected size, under the write lease.
So the file holds a prefix of whole writes by construction, and the servers need no new command.

| Option, reasoned and not built | Why not |
|---|---|
| Buffer overwrites too | Bytes below the size take effect at their chunk, so a prefix allows only one chunk in flight |
| Publish a batch as an open write | After the writer's death, another client's write beyond the end would expose the chunks that had arrived. It cancels an append instead |
| Reserve the next batch during the current one | An append owns its epoch. Each batch, of up to 16 chunks, therefore waits for two small commits |

The budget starts at 4 MiB, doubles up to 32 MiB after a fast batch, and halves after one of over 1 s. A file that finds it taken by other files writes through.
A batch carries the client's estimate of the servers' time at its last write, which becomes the modification time. It can be early by the delay of one reply,
but never precedes a change time that the session has seen.

## Results

Six servers and one mount on a shared 32-core machine with a load average of 100 to 220, alternately, three times each. No run was on an idle machine, and merging and concurrency were not measured apart.

| Workload | Before | After |
|---|---|---|
| `dd bs=8k`, for each write | 2,510 to 4,830 µs (1,000 writes) | 59 to 96 µs (122 MB in 0.88 to 1.44 s) |
| Python, 2,000 flushed lines, with its start | 2.6 to 4.8 s | 0.43 to 1.0 s |
| `shoal bench stream-write` | 72 to 91 MiB/s | 214 to 251 MiB/s |

## Wrong guesses

- A holder that renews its lease but cannot reach a chunk's set blocked readers for `request_timeout`. It now gives up the lease 12 s after the first recall.
- The reply's `is_nearly_full` was set before the proposal, which replaces the reply. `enospc-outlasts-the-full-volume` found that.
  With the flag, that test and `syncfs-misses-lost-writes-of-exited-process` write through, as do the overwrites of `fsync-outlasts-request-timeout`.
  `lost-buffered-write-fails-later-calls` covers the errors after a loss.
- A client learned of a nearly full set only from its own changes. A job that printed its result after others had filled the volume exited with 0 and left an empty file,
  because a shell ignores `close`. The first write after 2 s without a change now writes through. Carrying the flag in watch renewals was not built: they pass through lease proxies.
- A rename failed only for a loss during its own drain, so `program > new && mv new file` replaced a good file with an incomplete one. It now fails once for an earlier loss too.
  A permanent error would block log rotation and the job's next attempt.
