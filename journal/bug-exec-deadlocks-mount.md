# `execve` deadlocked the whole mount

A model that tested the mount independently found it on Linux 6.18. Linux 7.3 does not show it.

## How it showed

A process stored to one page of a shared mapping, and called `execve`. The call never returned, and the mount answered no further request of any user.

## Cause

`execve` holds the process's `exec_update_lock` while it unmaps files, closes descriptors and waits for its asynchronous requests. A read of
`/proc/TID/syscall` or `io` needs that lock. For a writeback of one page, `ReadBufferWaiter` read the last opener's system call on the event loop.

The same mistake was wherever the loop read a thread that was not waiting for it: the submitter of an asynchronous read or write, a direct reader of another
file system, and the id of an abandoned request, which a sibling thread takes over in `execve`.

## Fix

`execve` takes the lock only after the process's other threads have ended. So a thread that waits for an unanswered request, other than FLUSH, proves that no
`execve` of its process holds the lock. `Request` records those threads, and the loop reads only them directly. A write that extends the file counts too.

`ThreadInspector` reads every other thread on a worker, and waits for it. If the worker has slept for 50 ms without using any CPU time, the thread counts as untraceable
until that read returns. The rule is inside the four functions that read `syscall`, `io`, `wchan` and `fd/N`, so no caller can forget it.
The search for direct readers runs on a pool thread with its own inspector, so an `execve` after a store does not stall the loop.

## Rejected

| Attempt | Why not |
|---|---|
| Delete the recognition of the opener's `mmap` | It reopened `direct-read-into-mapping-is-lost.remapped`, and left the asynchronous submitters. From reading, the search on a pool thread could also still wait for an `execve` that waited for it |
| Check the thread's state in `status` first | It can enter `execve` between the two reads, and it sleeps interruptibly in FLUSH as in any request |
| Make every read a coroutine | It adds suspension points to about ten state machines that rely on having none |
| A plain timeout | A loaded host would make traceable callers untraceable, which silently drops guards. A read of a preempted thread also sleeps, but wakes at each tick |

## Cost and limits

- Two context switches for each inspection of a direct read or an overwrite: the first of a handle, and those that repeat an offset.
  At a load average of 80, the median of a repeated 4 KiB `pread` rose from 18 to 30 µs to 57 to 91 µs, in three alternating runs.
- An `execve` that waits for one modified page takes 50 to 100 ms longer on such kernels. One with an unanswered asynchronous request stalls the loop as long, once.
- If the worker has been abandoned and no thread can start, the loop reads directly.
- Pool threads that read a submitter's `maps` have no such bound. An `execve` just after the check of its system call can block that process, but no other.

## Tests

`exec-after-mapped-store-deadlocks-mount` and `exec-after-asynchronous-read-deadlocks-mount` on Linux 6.18, `direct-read-into-mapping-is-lost.remapped`, and `ThreadInspectorTest`.
