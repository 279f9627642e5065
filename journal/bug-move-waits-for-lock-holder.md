# A GETATTR waited for a move that needed its caller's lock

Found by a model that tested the mount independently: `mount/hidden-rename-deadlocks-with-move` and `mount/link-deadlocks-with-move`.
A `rename` or `link` in a directory that another mount moved blocked for minutes. Reading the code showed the same for `open(O_CREAT)`.

**Cause.** A GETATTR waited for the move until `request_timeout`, unless the thread's previous request was a LOOKUP in that directory. But callers outside
the pid namespace share one history, `link` checks its source in between, and `open` checks the locked directory before its LOOKUP.

**Fix.** The long wait needs proof that the caller holds no lock (`SystemCall::may_hold_directory_lock`). Any other caller gets `ESTALE` after 5 s,
on which the kernel releases its locks and repeats the call once.

**Cost.** Such a collision still stalls for 5 s. A creation or a change of attributes can fail with `ESTALE` if another caller's locks block the move through both attempts.

**Tests.** Both scripts, and `mount/link-deadlocks-with-move.create`.
