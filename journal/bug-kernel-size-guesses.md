# The mount guessed the kernel's size and the caller's intent

Found by models that tested the mount independently. Kernel functions are those of Linux 6.12; runs are on Linux 7.3.

| Fault test | How it showed | Cause |
|---|---|---|
| `mount/failed-async-write-truncates-file`, `mount/failed-async-write-timeout` | A failed `io_uring` append removed 100 of another mount's 100 synced records | The mount expected the kernel's truncation only after a WRITE that it had refused itself |
| `mount/async-overwrite-becomes-append` | An AIO overwrite was appended | For 5 s after a change of size any offset could be an append, and the thread's current call decided, even one on another file |
| `mount/rwf-noappend-appends` | `RWF_NOAPPEND` appended | The descriptor's flags alone decided |
| `mount/overwrite-after-append-gives-ebusy` | `EBUSY` with one thread | The end of an old write stayed a possible size |
| `mount/false-eof-after-async-writes-in-outage` | A false end of file | The kernel does not raise its size after an asynchronous write that it took for an overwrite |
| `mount/empty-setattr-restores-old-size` | A false end of file beside `fchown(-1, -1)` | An empty SETATTR was answered as a GETATTR, but the kernel applies its size unconditionally |
| `history/append-fails-long-after-a-pause` | `EBUSY` 30 s after a pause | The expired size counted until the next append |

## Fix

An append's offset is the kernel's size, and so is the argument of `fuse_do_truncate`. Both are read under the inode's lock, and neither request
differs from one with an explicit argument. `cached_file_sizes.cc` now records every size that such a call may have read. A size leaves the record
only when the lock has been released after its replacement.

- A truncation through a handle to a recorded size changes no size, unless `/proc` shows that exact `ftruncate`. If the file has another size, it fails with `EINTR`.
- A write obeys the flags of a synchronous call that names the same file. Without one, an offset outside the record is no append. With `O_APPEND` it fails with `EOPNOTSUPP`.
- The mount raises the kernel's size itself unless the write ends beyond every recorded size. It also does so before it fails a WRITE, because the kernel then ignores the call's other WRITEs.
- The caller of a WRITE or SETATTR can restore a greater size after a lowering. That size stays recorded until the lock is released, and is then lowered again.
  Before, a sleeping writer counted as finished, and a SETATTR was overlooked.

## Rejected

| Attempt | Result |
|---|---|
| Do not negotiate `FUSE_ASYNC_DIO` | Short `io_uring` reads were repeated until the buffer was full, and the truncation remained |
| Repeat every lowering that has timed out | A deadlock. The kernel ignores the lowering until a truncation returns, which waited for a READ that waited for the lowering |
| Raise the size after every extending write | It passed, but costs a thread and a notification for each such write |
| Let a truncation to a recorded size grow the file | Rejected on paper: after `EFAULT` it would undo another client's truncation |

## Cost

- Each remote change of size makes a mount with an `O_APPEND` descriptor acquire the inode's lock. An append reads `/proc`. Neither is measured.
- An `ftruncate` that the mount cannot identify gets `EINTR` if another client is replacing exactly that size.

## Tests and leads

`tests/mount/size_record_test.cc`, and the fault tests above.

| Lead | Verdict |
|---|---|
| The truncation passes for untraceable or 32-bit callers | Fixed: an unidentified caller changes no size |
| Serial writes of untraceable callers get `EBUSY` | Not reproduced. Its likely cause is gone: an own truncation or extending write now removes the former sizes |
| In Linux 6.12, a reply that grows the size discards concurrent stores to the new range | Fixed; see `bug-growth-discards-stores.md` |
| An append gets `EBUSY` during a failover | Open, not reproduced |
| An append at the watchdog's size raises `SIGXFSZ` under `ulimit -f` | Reproduced and [open](bug-kernel-size-during-outage.md) |
| One `SIGBUS` and one `EBUSY` beside a growing truncation, with callers outside the PID namespace | Open, not tried |
| In one run of `history/append-fails-long-after-a-pause`, at a load average above 300, an append on a healthy mount apparently stalled for about 2 minutes | Open, cause unknown. Four runs that paused mounts at random, with 1,751 shared logs, did not repeat it. At a load average of 60 the test took 104 s, and 96 s on 7691dfe: it sleeps for 37 s, and then makes 14,700 contended appends |
