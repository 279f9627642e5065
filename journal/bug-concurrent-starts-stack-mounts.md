# Overlapping commands mount on one path

Found by a model that tested the mount independently. It is open, and release 0.4.0 has it.

**How it shows.** Several `shoal mount` commands for one path start together, and all succeed. The volume stays mounted after one `umount`.

**Cause.** `check_mount_point` runs once, before the connection to the servers, and takes no lock.

**No fix was tried.** A second check would only shorten the race. A fix needs an exclusive lock until the mount exists,
and `flock` on the covered directory [has defects](bug-exit-unmounts-successor.md).

**Test.** `mount/concurrent-starts-stack-mounts`, an expected failure. It forces the overlap with a FIFO as the first command's log file.
