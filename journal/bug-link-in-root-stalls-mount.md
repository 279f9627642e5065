# `link` in the root stalled the mount for 1 s

Found by a model that tested the fix for [zero link counts](bug-link-of-existing-file-gives-enoent.md) independently. It was a regression of that fix.
A mount unlinked a file's second name, another mount renamed the first, and the first mount linked it, beside other changes in the root.

**Cause.** The LOOKUP of `link` waited for a refresh of the link count, which needs the root's lock. Without a dentry, the caller holds that lock shared, and
a queued writer blocks the refresh. The model that fixed it found two more cases. `link` holds the lock exclusively during the LOOKUP of an existing
destination. An untraceable caller's rename into the root holds it during the LOOKUP of its source, which waited 5 s in a subdirectory.

**Fix.** `link` waits in its next GETATTR instead. That is the permission check which begins the walk to the destination: `do_linkat` has then released
the source's directory and not yet locked the destination's. No request of an unknown system call is known to be free of locks, so its LOOKUP waits
50 ms at most, in any directory.

**Cost.** Outside the root, an untraceable caller's `link` is protected from `ENOENT` only if the refresh takes under 50 ms, not 5 s. The script that found that error
passed with 3,292 links, and with 3,219 on mounts without `CAP_SYS_PTRACE`. An untraceable caller that holds the root's lock still waits 50 ms.

**Test.** `mount/link-in-root-stalls-mount` has the three cases. Each of its rounds took 1 s, 1 s and 5 s before the fix, and under 10 ms, 10 ms and 60 ms after it.
The finder's script passes. `link-of-existing-file-gives-enoent` fails without the wait in GETATTR.
