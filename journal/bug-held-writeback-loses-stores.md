# Before Linux 6.16, a truncation lost stores to a file that the mount may not read

This is K69. A model saw it on an emulated 6.1 ([page-cache-deadlocks.md](page-cache-deadlocks.md)). Another mount read the old content, and `msync` gave `EIO`.

**Cause.** Such a kernel writes back a copy of a page, and a truncation holds that copy back until its caller has run again. The probe for
copies needs read permission. Without it, a recall waited 50 ms for the caller, and then released the page.

**Fix.** Only the holder of the inode's lock holds copies back. So the probe acquires that lock, which needs no permission, and then reads the
kernel's queue. It repeats if a WRITE of the pages has arrived meanwhile. A truncation that is answered during the probe, and whose caller
then sleeps, replaces the lock: that caller can keep the lock while it waits for the recall.

**Cost.** On such a file, a recall takes 5 s if any other holder of the lock waits for it. How often was not measured.

**Test.** `tests/faults/mount/unreadable-file-loses-stores.py` delays the caller by 0.8 s. On [an emulated 6.1 and 6.12](bug-old-kernels.md) it lost the store
without the fix, and passed with it. On 6.16 or later it passes either way.

| Rejected on paper | Why |
|---|---|
| Get a descriptor through a CREATE of a private name, which skips the permission check | The kernel applies that reply's size unconditionally |
| Keep a descriptor from the time of the application's `open` | The file may never have been readable |

**Open.** The wait of 50 ms still applies in two cases. Each test lost the store in 2 of 2 runs on the emulated 6.12, where the control passed. On Linux 7.3 they pass.

| Case | Expected failure |
|---|---|
| The probe is blocked for 5 s without any writeback or truncation. A loss then needs a thread that stalls in the kernel for that long | `mount/stalled-truncation-loses-stores` |
| Neither a path nor a descriptor in `/proc` leads to the file | Its variant `unreachable` |
