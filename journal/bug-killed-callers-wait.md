# Killed callers waited for a server, and a traced one got `EINTR`

Models that tested the mount independently found these.

| Test | How it showed | Cause | Fix |
|---|---|---|---|
| `killed-reader-waits-in-open`, `killed-job-waits-in-lock-test` | After `SIGKILL`, a job in `open`, `lseek` with `SEEK_HOLE` or `F_GETLK` stayed until its set returned | Those requests did not enable abandonment | They do. An OPEN whose reply fails removes its handle. `F_GETLK` holds an internal handle, because the killed caller's RELEASE would destroy the `FileLocks` that it queries |
| `killed-job-waits-in-close` | A killed job, and every child that had inherited its log, could not exit | Each FLUSH of a file with an appender waited for a new watch, to restore the kernel's size | FLUSH does not wait. The next append checks its own position in `WritePath::check_append_position` |
| `debugger-interrupt-gives-eintr` | Ctrl-C in a debugger made a `read` fail with `EINTR` | `has_fatal_signal` took each pending signal with the default action for fatal, but a tracer can discard it | Under a tracer only `SIGKILL` is fatal |

`fsync` still waits for the size: it is a change, and the signal rules let it finish.

**Cost.** A traced process that a signal other than `SIGKILL` would end waits for its request first.
