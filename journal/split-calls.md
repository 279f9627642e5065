# Writes that the kernel splits

**Problem.** `fuse_direct_io` splits a call at 256 pages, and no request says that it is the last. [Overwrites tore a chunk](bug-unaligned-buffer-tears-chunk.md),
and [appends that could not be gathered](bug-split-append.md) were interleaved.

## Overwrites

| Option | Result |
|---|---|
| Gather the whole call | Tried earlier: it acknowledged bytes that a full set had refused |
| Keep a writable page lease until the call ends | On paper: three log entries for each 1 MiB from `malloc`, and a killed writer blocks readers for 12 s |
| Acknowledge a part, and write it with the next one | On paper: after a failure, the kernel reports it as written |
| Gather to the end of the chunk (chosen) | The added bytes commit with the request's own last bytes, so no short write can separate them |

The next request omits those bytes only if its thread, offset and content match, and the thread's count of write calls has not risen. Otherwise it writes them again.

The mount now reads `/proc/ID/syscall` for each overwrite of 256 bytes or more that ends inside a chunk. A runnable thread shows no call. A limit on the elapsed time would take
a preempted caller for an asynchronous one, so the mount waits until the thread has used 10 ms of CPU, for at most 1 s. After an unidentified call, that handle's overwrites do not wait.

**A wrong guess.** Each MiB of a stream now needs one chunk write instead of two, so it was expected to be faster. But the mount uses two more threads for it: one reads the caller's memory,
and one raises the kernel's size. At a load average of 100, writes of 1 MiB from an unaligned buffer ran at 70, 75 and 73 MiB/s, against 96, 101 and 104 before. 4 KiB overwrites did not change.
With the [rewritten size tracking](kernel-size.md) they ran at 79, 82 and 80 MiB/s, against 111, 98 and 120 for 69df01d7. No idle machine was measured.
Three later alternating runs, at a load average of 65 to 105, showed no loss: 120, 121 and 107 MiB/s, against 113, 125 and 88 for 69df01d7. So both threads stay.

## Appends

An append whose request may be full, and that was not gathered, keeps a turn at the leader. Each later part names the size that it expects, so the turn needs no log entry.

| How the turn ends | Result |
|---|---|
| At a short request or a timeout | On paper: a loop of 1 MiB appends never ends it |
| When an own thread has taken and released the inode's lock | On paper: the next call's first request can arrive before that thread reports |
| A short write ends the call instead | On paper: programs that ignore the count would lose data |
| When an own `removexattr` arrives, which holds that lock (chosen) | It needs no permission and changes nothing |

The next call can take the lock before the own thread. If its thread and offset match, it then continues the turn, and fails with `EBUSY` if the size has changed in between.
No result suits both a new call and a continuation after a truncation, so truncations now wait for the turn too. They proceed after 2.5 s, because the append can need a page of their mount.
On paper, the kernel's size would tell the two apart, but only if the mount has not raised it, as it does for any `stat`.

An asynchronous append queues all its requests, and then sleeps in `fuse_direct_IO`. If `wchan` shows that, the mount reads the queued requests, and so knows whether one follows.
Before that rule, another mount's bytes were inside 60 of 60 AIO appends of 1,000 iovecs. A submitter that sleeps elsewhere, as in a page fault, takes a turn.

**Open.** For another unidentified caller, any request of 256 bytes can be a part of a vectored call. A turn for each would end the batching of such callers' log appends,
and give them that `EBUSY` in a failover. The reverted commit "Take an append turn for every untraceable request of 256 bytes" tried it. In three alternating runs, the median append of 300 bytes
took 1,114, 1,143 and 1,238 µs instead of 851, 754 and 815. From three mounts it took 6.2, 5.4 and 7.2 ms instead of 2.6, 2.8 and 3.5. So only requests of over 1,020 KiB take one. Their overwrites take none, since a write has no condition that could detect a lost turn.
