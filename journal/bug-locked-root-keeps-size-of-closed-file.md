# A locked root keeps the old size of a file that is being opened

Found by a model that tested the mount independently. It is open, and release 0.4.0 has it.

**How it shows.** A file is closed on one mount, whose kernel keeps the inode, and another mount overwrites it with shorter content. While the first mount's root
is locked for over 1 s, an append, `cp` and `execve` give `EBUSY`, and a mapping `SIGBUS`. A lock relative to `SEEK_END` and `FIONREAD` silently use the old size.

**Cause.** The shrink runs during `open`, when `/proc` has no descriptor for [the search](bug-size-lowering-needs-root-lock.md), so its lookup times out. `open` succeeds.
`KernelSizeUpdater::shrink_size` then fails at once for as long as that lookup is pending.

**Failed attempt.** With a new search of `/proc` in each later shrink, the append, `cp` and the mapping succeeded in 3 of 3 runs. The lock stayed wrong, because the kernel
reads the size before it sends a request, and `execve` still failed. The change was dropped: it also makes page faults wait for more searches of `/proc`.

An `open` that waits for the lookup was rejected on paper, since the holder of the root's lock can wait for this file.

**Test.** `programs/slow-root-call-fails-use-of-shrunk-file`, an expected failure. With `--busy` it needs no fault, but 1,000 threads, so CI omits that case.
