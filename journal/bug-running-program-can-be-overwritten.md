# A program can be overwritten while another host runs it

Open. Found by a model that tested the system independently. `programs/running-program-can-be-overwritten` is expected to fail: `cp` succeeds, and the job dies.

**Cause.** `ETXTBSY` comes from `i_writecount`, which `do_open_execat` makes negative in its own kernel's inode only.

**The kernel does not prevent a fix.** By the source of Linux 6.12, `fuse_send_open` passes on `__FMODE_EXEC`, which the mount already uses for its permission check.
The RELEASE follows the last mapping, and a mount may answer a writable OPEN or a truncation with `ETXTBSY`.

**Why it was not built.** The servers record no opens. A fix needs a shared lease for each executing mount, which every writable open, truncation and library write must check
at the file's leader. It must survive failovers and moves, and expire with its client. That changes the wire protocol and the replicated state, and adds a commit to `execve`.
It would not protect shared libraries, which the loader opens normally and for which Linux ignores `MAP_DENYWRITE`. No prototype was made.
